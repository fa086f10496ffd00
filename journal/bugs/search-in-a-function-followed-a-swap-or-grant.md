# A search in a function followed a swap of schemas or a grant

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A statement counted a table, and called a `STABLE` function that searched it. Two schemas swapped names in between, or the role got another policy, and the counts differed.

**Cause.** The checks for [names](statement-searched-another-table.md) and [policies](statement-and-search-had-other-policies.md) asked only the innermost query. That was the function's, which read no table and was planned after the change.

**Fix.** A plan notes each indexed table's qualified name too. All the queries and searches at one snapshot must agree on which table has a name, and on each role's policies, in whichever order they run.
The text that a search is given is still compared only with its own query's plan, since a function may have its own `search_path`.

**Test.** `postgres::plans::so_it_is_if_a_function_searches_or_reads`.

**Cost.** A lookup of the name whenever an indexed table is planned or searched.
