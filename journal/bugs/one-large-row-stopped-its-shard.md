# One large row stopped its shard for good on a slow network

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With every port at 100 Mbit/s, a row of 15 MB was refused after 10 s, and so was every later write to its shard. The shard's term rose every second or two, and the members sent each other 2 GB in 90 s.

**Cause.** The leader's heartbeats waited behind the row for longer than an election takes. The link then sent the row to each new leader, and the same happened again.

**Fix.** [Small frames pass large ones](../signs-of-life.md), and a leader sends entries again only when an empty append shows that they were lost.

**Test.** `bulk_writes_over_narrow_links_fail_nothing_depose_nobody_and_are_sent_once` in the simulation, `entries_that_heartbeats_pass_are_sent_once`, and `a_small_request_passes_large_ones_unless_it_is_of_their_flow`.

**Cost.** A new kind of frame. A follower that was silent gets its entries one round trip later.
