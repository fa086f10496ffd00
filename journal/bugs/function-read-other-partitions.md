# A `STABLE` function read other partitions than its statement's search

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A statement searched a partitioned table, and counted it in a function. Beside `ATTACH`, `DETACH CONCURRENTLY` or a partition's `TRUNCATE`, the two counts differed.

**Cause.** A function's query handed its caller only the time of its plan, and not the partitions and constraints that it relied on. Nothing looked at a plan that began after the search.

**Fix.** A caller takes over all the notes of its functions' plans. If one arrives after a search, the statement is checked again before it ends. If the partitions have changed by then, the index is asked whether it still answers that snapshot, so an empty partition costs no refusal.

**Test.** The two tests of `postgres::plans` that have `function` in their names. Both fail without the fix.

**Cost.** Such a statement reads the list of its table's partitions twice more.
