# Merging many large rows took a node past its memory

Harm: crash
State: partly fixed
Found by: a developer, while fixing [a node's memory](../replicas-share-memory.md) (a model)

**How it showed.** Sixty rows of 8 MB took a node of 256 MiB to 309 and 324, even without a block cache.

**Cause.** A merge's reader pins every list that it opens, and was replaced after 65,536 postings. These rows had 60,000 postings in all, with 96 million positions, so the merge pinned all of its inputs.

**Fix.** A reader is also replaced after 1 MiB of lists.

**Test.** `merge_pins` in `engine/segment`: a merge held 28 MB of its inputs, and now holds 1.3. In eight runs with 60 or 150 such rows, the node took 233 to 254 MiB.

**Cost.** A merge looks up the size of each list, which has not been measured.

**A second cause.** Rows of only two words still took the node to about 320 MiB, as an independent tester of this fix (a model) found. One term's list was pinned whole in every input. A merge now pins a block's positions only if they take
at most 2 KiB, and reads longer runs through the cache. With one word, `merge_pins` held all 28 MB of its inputs, and now holds 1. That costs a check of the cache for each such position, which has not been measured.

**What is left.** The block cache fills the node to 213 MiB, and one such row takes most of the rest before the cache can shrink. A large step should evict first.
`large_rows_of_few_words_take_a_small_node_past_its_memory_limit` in `tests/known-issues` has not been run since the second fix, and is still expected to fail.
