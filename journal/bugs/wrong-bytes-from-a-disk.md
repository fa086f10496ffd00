# Wrong bytes from a disk reached answers, caches and merged segments, and aborted a node

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With one wrong bit in a segment, a search returned a keyword that the table never had (`wrong_bytes_give_a_wrong_answer`). The scrubber never found a page that was misread only once
(`misread_page_outlasts_the_scrubber`). The keyword stayed in the global ordinals (`wrong_bytes_stay_in_a_cache`), and was merged into a new segment with a good checksum (`wrong_bytes_are_merged`).
A wrong page made a search allocate terabytes, which aborted the node (`wrong_bytes_crash_a_node`).

**Cause.** A segment was verified when it was opened, and then read through a mapping, whose pages the kernel may drop and read again unchecked.

**Fix.** Segments are [copied into the node's own memory and verified as they are copied](../verified-reads.md): whole while they fit `--segment-memory`, and otherwise a block at a time, again after each eviction.

**Test.** `wrong_bytes::wrong_pages_never_reach_an_answer_from_segments_that_are_resident` and `…_read_again` each damage over 1,000 pages of all kinds of file under a running node.
`a_search_or_a_merge_is_right_or_knows_that_it_has_lost_a_block` covers merges, caches and allocations, and `segment/paging/tests.rs` the cache of blocks.

**Cost.** Up to a third of a node's memory can no longer be reclaimed by the kernel, and an index that is larger than a quarter of it is slower: see [the figures](../verified-reads.md#what-it-costs).
Once a node has a paged segment, a stack overflow ends it without Rust's message.
