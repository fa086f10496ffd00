# Many waiters or many open snapshots stopped all commits

Harm: hang
State: fixed

**How it showed.** While 3,000 sessions queued to drop one table, a commit to another took 29 s. And with half a million portals open, commits stalled for 0.1 s at a time, which grew with their number.

**Cause.** Each new waiter searches for a deadlock while it holds the lock table's latch. That search listed the whole queue again for every waiter in it. The leader also read and copied every open snapshot each second, under a latch that every statement needs.

**Fix.** A search visits each holder and waiter of a lock once for each mode. The registry of snapshots is ordered by position, and is read one position at a time.

**Test.** `a_search_for_a_deadlock_follows_each_request_of_a_queue_once` and `many_snapshots_at_one_position_are_not_all_read`.

**Cost.** If over 100 snapshots share the lowest position, the one that is reported as holding cleanup back may not be the oldest of them.
