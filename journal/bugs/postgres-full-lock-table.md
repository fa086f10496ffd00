# Any role could stop the relay by filling PostgreSQL's lock table

Harm: hang
State: partly fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With a few entries free, plain tables were written, but indexed writes and searches failed and pins
were lost (`full_lock_table_stops_commits`).

**Cause.** The relay locks about 30 catalogues each second, and the error for a full lock table ended it.

**Fix.** A full lock table counts as a lock that is in the way, so the relay goes on with what it read last. A new
relay [goes on with the captures that the WAL lists](postgres-relay-start-waits.md).

PostgreSQL itself takes locks while it connects the relay, as for any new session. With one to three entries free, open sessions wrote plain tables and the relay did not start. With four it did.
So a running relay now holds 64 entries, which become free when it exits. They are enough for the next relay to connect and to read the catalogue.

Two waits remain, and each ends with 57014 or 503:

- If an indexed table changes while the table is full, searches fail until there is room, because only the catalogues can show that an index is still exact.
- A role that takes the 64 entries too, in the second between two relays, still keeps the relay from starting. PostgreSQL has no way to hand an entry to a process that has yet to start.
  No extension can keep commits going beside such a role: every writer locks its own transaction id, so the role stops all writes, indexed or not, by taking the last three entries as well.
  A relay that connects to no database would need no entry, and could serve commits with one to three free. It would have to restart again to answer a search, and the role would gain all the same, so it was not built.

**Test.** The scenario `postgres/failures/a_full_lock_table`, `postgres::relay_start::it_takes_commits_while_the_lock_table_is_nearly_full` and `it_starts_and_answers_searches_although_the_lock_table_was_filled`.
`a_refilled_lock_table_keeps_the_relay_down` in `tests/known-issues` is expected to fail.

**Cost.** 64 entries of the lock table, which has over 6,000 by default. They show in `pg_locks`.
