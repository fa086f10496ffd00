# A `STABLE` function that no query called could differ from its own search

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A function searched for a label and then counted it, while the label was renamed. Called by PL/pgSQL's `RETURN`, it got 100 and 0.

**Cause.** [The check](function-read-other-definitions-than-its-statements-search.md) joins a function's search and its reads in the query that calls it. A simple expression has a snapshot, but no query.

**Fix.** What is searched and read is also recorded for each snapshot. PostgreSQL has no hook for the end of an expression, so the record is checked after every search and query at that snapshot.
A snapshot's address and contents do not identify it, and would have refused a plain `SELECT` that merely follows a search. So it is marked, in a member that PostgreSQL uses only for dirty snapshots.

**Test.** `postgres::migration_locks::so_is_a_stable_function_that_no_query_calls`, which also shows that separate statements are not refused.

**Cost.** An entry in a map for each search, and for each query of an indexed table.
