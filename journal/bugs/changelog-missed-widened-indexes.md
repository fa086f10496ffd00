# The changelog's query missed indexes that had been widened

Harm: open door
State: fixed
Found by: an independent tester (a model)

**How it showed.** 15ecc4aa's `rebuild_index` had widened an index to a private JSON column. The upgrade's step that should find such indexes listed nothing.

**Cause.** The query guessed from signs of inference, which a table without a `text` column does not leave. An inferred mapping is stored just as a given one is, so no query can tell.

**Fix.** The step lists every index with its mapping, and the operator compares each.

**Test.** `the_changelog_has_the_operator_check_an_index_that_was_widened`.
