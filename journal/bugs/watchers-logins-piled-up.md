# The watcher's logins piled up behind a lock

Harm: hang
State: fixed
Found by: an independent tester (a model), before the watcher was released

**How it showed.** While `REASSIGN OWNED` waited behind a report, one more backend was stuck each second, until the server had no connection left.

**Cause.** Each login read the sequence `snapdex.accepted_timeline`, with no limit on the wait for its lock. A backend that waits does not notice that its connection has been closed.

**Fix.** The watcher's sessions wait for a lock for 200 ms, and then ask again without the sequence. A lock that holds up every login, as `VACUUM FULL pg_class` does, still gathers one of ours a second beside the application's.

**Test.** `managed::failovers::a_lock_on_our_schema_makes_no_logins_pile_up`.

**Cost.** The server logs a few lock timeouts a second while the sequence is locked.
