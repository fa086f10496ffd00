# A test ran `verify` while PostgreSQL was still recovering

Harm: test fault
State: fixed

**How it showed.** `postgres::wal::no_commit_is_missed_among_long_records` failed when fsyncs were slow.

**Cause.** After a crash PostgreSQL syncs every file, which can take longer than `verify` waits.

**Fix.** The test waits for a session and for green health, and then verifies as before. Two scenarios had the same race with a search and a cleanup, and now wait too.
`recovery_init_sync_method = syncfs` would not help: on a busy disk, one `syncfs` took over five minutes.
The tests that kill PostgreSQL only to change a setting turn `fsync` off instead, since they cut no power.

**Test.** That test, `a_backend_dies` and `across_restarts`.

**Cost.** None.
