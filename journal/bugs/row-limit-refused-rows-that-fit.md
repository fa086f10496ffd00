# A row of 80 KB that a node could index kept the connector's index stale

Harm: hang
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** On a node of 256 MiB, a row with the n-grams of 2,400 hashes was refused, and so was each rebuild. 0a4003d0 had indexed it.

**Cause.** One row could take only a third of a node. We first blamed the estimate, but that is no overestimate: indexing and sealing the row grew a node by 136 MiB, and 500,000 different words by 148.

**Fix.** A row may take half. A larger one is still refused, since every replica would pass its limit again at each restart.

**Test.** `rows_that_take_nearly_half_of_a_node_are_indexed` in `node_budget::analysis`.

**Cost.** Searches beside such a row have less memory, and [many large rows](merge-pinned-all-positions.md) come close to the limit.
