# A function read another view, or a table without an index, after a swap of schemas

Harm: wrong answer
State: fixed
Found by: an independent tester of the extension (a model)

**How it showed.** A statement searched `live.x`, and its `STABLE` function counted `live.x`. Two schemas swapped names in between. The counts were 100 and 150, if both were views or the new one had no index.

**Cause.** A plan [noted the names](search-in-a-function-followed-a-swap-or-grant.md) of indexed tables only, as the planner looked them up.

**Fix.** A plan that reads an indexed table notes its views' names too.
A namesake with no index, or a view of such tables only, is still missed. To note those, every statement of the server would have to record all its tables' names at each execution, in case a search follows. That was not tried.

**Test.** `postgres::plans::so_it_is_if_the_name_is_a_views`. `plain_reads::a_schema_without_an_index_takes_the_name_after_the_extensions_search` shows that two plain reads differ in the same way.

**Cost.** A lookup of each view's name when such a plan is made, and an entry in a set when it is run.
