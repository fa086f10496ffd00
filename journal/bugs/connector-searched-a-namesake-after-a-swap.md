# Under the connector, a statement read one table and searched another after a swap of schemas

Harm: wrong answer
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A statement counted 100 rows of `live.t` in SQL and 150 in its search, after another session had swapped two schemas' names.

**Cause.** The plan has the table's OID, but `snapdex.find` looks the name up at each call. Renaming a schema locks no table.

**Fix.** SQL cannot see a plan, but it can see that plan's locks. A search is refused if its transaction has locked a table of the same name in another schema, and either table may have had another full name since the transaction began. `snapdex.cached` records the names of indexed tables for that, because a plan can be older than its statement's snapshot. Comparing only the names missed a swap that was undone within half a second, so the version has the `xmin` of the schema's row.

**Test.** `managed::migrations::a_statement_never_searches_the_namesake_of_its_table`.

**Cost.** Such a transaction must begin again, even if the schema only had a `GRANT`. Each search looks at the tables that have its table's name.
