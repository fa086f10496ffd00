# A shard's leader that is cut off from the database and from one peer stops all commits, if the other peer is cut off from the database too

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: after a pause, node-3 leads the shards, and both work. Got: node-2 goes on leading its shards, so every commit fails for as long as the cut lasts. With MODE=managed every search fails instead.

**Cause,** as read from the code or the manual. A leader hands over only to a fitter follower that it reaches, and the other follower goes on hearing from it.

**Test.** [`a_half_cut_leader_and_one_more_bad_link_stop_everything`](../../tests/known-issues/nodes/a_half_cut_leader_and_one_more_bad_link_stop_everything.py) has the steps, and is expected to fail.
