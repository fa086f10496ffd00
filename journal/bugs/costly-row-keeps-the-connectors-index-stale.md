# One costly row keeps the connector's index stale

Harm: hang
State: open
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** A row of 80 KB with n-grams failed every rebuild on a node of 256 MiB, which had earlier indexed it within 127 MiB.

**Cause.** [The limit on a row](analysis-passed-the-memory-limit.md) overestimates its cost, and the connector cannot refuse the write.

**Fix.** None yet.

**Test.** `one_row_of_ngrams_keeps_the_connectors_index_stale` in `tests/known-issues` is expected to fail.
