# A test ran `verify` while PostgreSQL was still recovering

Harm: test fault
State: fixed

**How it showed.** `postgres::wal::no_commit_is_missed_among_long_records` failed when fsyncs were slow.

**Cause.** After a crash PostgreSQL syncs every file, which can take longer than `verify` waits.

**Fix.** The test waits for a session and for green health, and then verifies as before.

**Test.** That test.

**Cost.** None.
