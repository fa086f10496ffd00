# Each `top_hits` and each `_name` kept a copy of the query

Harm: crash
State: fixed
Found by: an independent tester (a model)

**How it showed.** One search with a list of 65,000 values and 120 `top_hits` took a node of 512 MiB to 800. With two names and 250 `top_hits` it took 4,642.

**Cause.** Every collector copied the search's queries when it was planned, and the memory budget was not asked between two collectors. The parser copied a query for each name above it, and a `hybrid`'s filter for each clause.

**Fix.** Lists of values and keys are shared between copies. A collector holds a copy only while it ranks a part or replies, and planning asks the budget as it goes. What the parser copies is counted, with the terms that it will expand to, against a limit of 16 MiB.

**Test.** `tests/suite/repeated_queries.rs`.

**Cost.** A request is refused if it has three names around a query that reaches the limit on expansions.
