# A search in a function followed a swap of schemas or a grant

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A statement counted a table, and called a `STABLE` function that searched it. Two schemas swapped names in between, or the role got another policy, and the counts differed.

**Cause.** The checks for [names](statement-searched-another-table.md) and [policies](statement-and-search-had-other-policies.md) asked only the innermost query. That was the function's, which read no table and was planned after the change.

**Fix.** A plan notes each indexed table's qualified name too. All the queries and searches at one snapshot must agree on which table has a name, and on each role's policies, in whichever order they run.
The text that a search is given is still compared only with its own query's plan, since a function may have its own `search_path`.
With the connector, a function that reads after the search still follows a swap. The search was right when it returned, and nothing of ours runs afterwards. A connector that locks the schema was built: it stopped the swap on 15.20 but not on 18.6, and its searches hung behind migrations. See the [attempts](../connector-attempts.md#ddl-after-a-statements-search).

**Test.** `postgres::plans::so_it_is_if_a_function_searches_or_reads`. `plain_reads::two_schemas_swap_names_after_the_connectors_search` shows that two plain reads differ in the same way.

**Cost.** A lookup of the name whenever an indexed table is planned or searched.
