# A `STABLE` function that no query calls can differ from its own search

Harm: wrong answer
State: open
Found by: an independent tester of the clients (a model)

**How it showed.** A function searched for a label and then counted it, while the label was renamed. Called by PL/pgSQL's `RETURN`, it got 100 and 0.

**Cause.** [The check](function-read-other-definitions-than-its-statements-search.md) joins a function's search and its reads in the query that calls it. A simple expression has a snapshot, but no query.

**Fix.** None yet. PostgreSQL has no hook for the end of such an expression. A record for each snapshot within a top-level statement would stand in for the query, but would also refuse plain `SELECT`s that merely follow a search.

**Test.** `tests/known-issues/ddl/a_function_called_by_plpgsql_differs_from_its_search.py`.

**Cost.** None.
