# A key that was seen twice made `search_after` skip a row, and `knn` add one

Harm: wrong answer
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A REPEATABLE READ writer inserted a key that had been deleted after its snapshot. Paging by `_id` gave three of its four rows, and `knn` gave two hits for a `k` of 1.

**Cause.** The key is the last tie-break, and `knn` is rewritten into its neighbours' keys and the greatest of their distances.

**Fix.** Nothing that a client sees tells the two rows apart, so a writer's `search_after` is refused if two rows have its values. `knn` now leaves out a nearer row's twin that is just as far as the last neighbour, and is refused if `k` falls between two rows with one key and one distance.

**Test.** `tests/suite/tied_rows.rs`.

**Cost.** A writer's page with `search_after` and `_id` takes a second, small search.
