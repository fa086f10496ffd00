# After a role's grant, a statement and its search obeyed different policies

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** An open transaction's prepared statement counted 25 rows in SQL, and 100 in its search.

**Cause.** The plan kept the policies of its time, and the search chose its own afresh. A grant of a role locks no table.

**Fix.** A plan notes which of an indexed table's policies apply to its role. A search that finds others is refused with 42P01, and the plan is made again. A grant that commits between the rewriting of a statement and its planning is still missed, and the search then has the newer rights. So has a plain read in a function, as `plain_reads::a_role_is_granted_while_the_extensions_statement_is_planned` shows.

**Test.** `postgres::plans::a_search_is_refused_if_its_role_has_other_policies_than_its_statements_plan`.

**Cost.** A look at the role's memberships whenever such a table is planned.
