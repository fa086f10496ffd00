# Health is green before the replicas that `alter_index` adds exist

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the wait lasts until the copies exist, so searches and commits go on. Got: the wait returns at once, because the cluster hears of the new replicas up to a second after the commit. The node that is stopped has the only copy of a shard, so every search fails.

**Cause,** as read from the code or the manual. The number passes two timers of a second each before the map hears of it.

**Test.** [`health_is_green_before_the_added_replicas_exist`](../../tests/known-issues/operations/health_is_green_before_the_added_replicas_exist.py) has the steps, and is expected to fail.
