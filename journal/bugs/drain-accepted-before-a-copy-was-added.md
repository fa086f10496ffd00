# A drain was accepted just before its shards got another copy, and never ended

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** An index wanted three copies, on a cluster of one node. A second node was added, and the first was drained while the copy was under way. `snapdex drain` waited for ever under green health. A moment later it would have been refused.

**Cause.** The check counted the copies that a shard had, and not those that it was about to get. A shard never gives up a live replica.

**Fix.** It counts as many copies as the index wants, up to the number of nodes that serve.

**Test.** `a_drain_is_refused_if_a_copy_that_is_about_to_be_added_needs_the_node` in `node/src/map/changes.rs`.

**Cost.** None.
