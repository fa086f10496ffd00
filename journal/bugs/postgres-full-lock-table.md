# Any role could stop the relay by filling PostgreSQL's lock table

Harm: hang
State: partly fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With a few entries free, plain tables were written, but indexed writes and searches failed and pins
were lost (`full_lock_table_stops_commits`).

**Cause.** The relay locks about 30 catalogues each second, and the error for a full lock table ended it.

**Fix.** A full lock table counts as a lock that is in the way, so the relay goes on with what it read last. A new
relay [goes on with the captures that the WAL lists](postgres-relay-start-waits.md).

PostgreSQL itself takes locks while it connects a process to a database. With one to three entries free, open sessions wrote plain tables and the relay did not start.
So a running relay holds 64 entries, which become free when it exits. A role could still take those too, in the second between two relays (`a_refilled_lock_table_keeps_the_relay_down`).

That ended when the relay came to serve every database, and so to connect to none. It now starts and takes commits with two entries free. The script stayed among those that may pass, so nobody noticed: it passed in nine runs of nine.
The 64 entries now serve the worker that reads the catalogue.

**What remains.** If an indexed table changes while the table is full, searches fail with 57014 or 503 until there is room, because only the catalogues can show that an index is still exact.
A statement can also fail because that worker has the last entries for a moment. No extension can keep a server going beside such a role: every writer locks its own transaction id, so the role stops all writes, indexed or not, by taking the last entries as well.

**Test.** The scenario `postgres/failures/a_full_lock_table`, and in `postgres::relay_start`: `it_takes_commits_while_the_lock_table_is_nearly_full`, `it_starts_and_answers_searches_although_the_lock_table_was_filled` and `it_takes_commits_although_the_lock_table_was_filled_between_two_relays`.

**Cost.** 64 entries of the lock table, which has over 6,000 by default. They show in `pg_locks`.
