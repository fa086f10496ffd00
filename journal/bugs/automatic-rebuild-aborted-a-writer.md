# An automatic rebuild aborted the writer that it waited for

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A transaction loaded rows into a table whose index was stale, and its closing `ANALYZE` failed with 40P01.

**Cause.** The rebuilder held the table's lock while it waited for that writer. PostgreSQL aborts whoever notices a deadlock, and a waiter looks only once, so the victim was always the later one.

**Fix.** The rebuilder looks five times in each `deadlock_timeout`, so it fails first and is tried again later. To give way to every waiter, as autovacuum does, would let a regular `ANALYZE` keep a large index stale for good.

**Test.** `automatic_rebuilds::it_gives_way_to_a_writer_that_needs_its_lock`.

**Cost.** A waiting rebuilder briefly takes the lock manager's locks five times a second, and `log_lock_waits` no longer reports it. A session whose own `deadlock_timeout` is under a fifth of the database's can still be the victim.
