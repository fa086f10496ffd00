# A bulk update over a slow link took its shards down

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With PostgreSQL's port at 100 Mbit/s, an update of 120 MB failed with "shard N is down", and commits to another index paused for up to 24 s. Even at 1 Gbit/s a build sent four times its size.

**Cause.** Pings and other shards' batches waited behind the update's. While a leader was late, the link also sent each whole batch to every follower, again and again.

**Fix.** [Small frames pass large ones](../signs-of-life.md), and shards take turns. Changes go only to the leader, which is looked for with an empty batch. A batch that is still moving is no outage.

**Test.** `bulk_writes_over_narrow_links_fail_nothing_depose_nobody_and_are_sent_once` in the simulation, and `a_leader_that_is_late_gets_its_batch_once_and_no_follower_gets_it`.

**Cost.** After a change of leader, the first batch waits for an empty one to commit.
