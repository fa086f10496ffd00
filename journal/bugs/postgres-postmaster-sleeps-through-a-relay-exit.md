# The relay was not restarted for up to a minute if it exited while a client connected

Harm: hang
State: fixed
Found by: a developer who repeated the scenarios of restores on a busy machine

**How it showed.** In `postgres/traps/10_restored_from_long_ago` the relay exited, and no other started. Statements failed with 57014 after `snapdex.timeout`, and the log gave no reason.

**Cause.** PostgreSQL 15's postmaster blocks signals while it takes a connection, and chooses how long to sleep before it handles them. If the relay exits meanwhile, it sleeps for a minute, or until the next connection or signal.

**Fix.** On PostgreSQL 15, a relay that exits starts a worker, which signals the postmaster once that has learnt of the exit (`pg/postmaster_waker.rs`). A backend that waits for the relay does so too, once a second, in case no worker was free.

**Test.** `postgres::relay_start::it_starts_although_the_postmaster_was_busy_when_the_last_one_exited`, and `it_does_so_with_no_backend_waiting_for_it`.

**Cost.** One of `max_worker_processes` is taken for half a second.
