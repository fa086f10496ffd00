# The relay took the last entries of a crowded lock table once a second

Harm: broken promise
State: fixed

**How it showed.** With 64 entries of PostgreSQL's lock table free and a relay that had just started, a session that took and released one lock in a loop got "out of shared memory" four times in 10 s.

**Cause.** To learn whether there was room for [its reserve](postgres-full-lock-table.md), the relay took up to 128 entries, and gave them back if it did not get them all. It tried again every second.

**Fix.** It counts the locks that are held instead, and takes its 64 only if twice as many fit in the size that the table was made for.

**Test.** `postgres::relay_start::it_reserves_no_locks_while_the_lock_table_is_crowded`.

**Cost.** A relay that starts while more locks are held than the table was made for has no reserve until there are fewer. Until then it copies the list of locks once a second, as a query of `pg_locks` does.
