# A pattern passed over a restored index

Harm: wrong answer
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** Until a restored index with an `index_name` had been built, `/orders-*/_count` gave 10 of 20 rows.

**Cause.** With no descriptor, the name was taken for its table's, and got its database's before it.

**Fix.** An unbuilt index is listed by its [stored definition](../stored-definitions.md).

**Test.** `no_pattern_passes_over_a_restored_index`.

**Cost.** None.
