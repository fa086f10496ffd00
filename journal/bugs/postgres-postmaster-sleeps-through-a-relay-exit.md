# The relay was not restarted for up to a minute if it exited while a client connected

Harm: hang
State: partly fixed
Found by: a developer who repeated the scenarios of restores on a busy machine

**How it showed.** In `postgres/traps/10_restored_from_long_ago` the relay exited, and no other started. Statements failed with 57014 after `snapdex.timeout`, and the log gave no reason.

**Cause.** PostgreSQL 15's postmaster blocks signals while it takes a connection, and chooses how long to sleep before it handles them. If the relay exits meanwhile, it sleeps for a minute, or until the next connection or signal.

**Fix.** A backend that waits for the relay signals the postmaster once a second. On a server with no such backend, no new connection and no autovacuum, searches over HTTP can still wait for that minute.

**Test.** `postgres::relay_start::it_starts_although_the_postmaster_was_busy_when_the_last_one_exited`.
What remains is shown by `tests/known-issues/postgres/the_postmaster_sleeps_while_only_http_searches_wait.py`, which is expected to fail.

**Cost.** None.
