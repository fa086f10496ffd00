# One costly row keeps the connector's index stale

Harm: hang
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** A row of 80 KB with n-grams failed every rebuild on a node of 256 MiB, which had earlier indexed it within 127 MiB.

**Cause.** [The limit on a row](analysis-passed-the-memory-limit.md) overestimates its cost, and the connector cannot refuse the write.

**Fix.** See [the later page](row-limit-refused-rows-that-fit.md).

**Test.** `rows_that_take_nearly_half_of_a_node_are_indexed`, which has plain words and no n-grams.
