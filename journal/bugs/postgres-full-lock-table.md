# Any role could stop the relay by filling PostgreSQL's lock table

Harm: hang
State: fixed

**How it showed.** With a few entries free, plain tables were written, but indexed writes and searches failed and pins
were lost (`full_lock_table_stops_commits`).

**Cause.** The relay locks about 30 catalogues each second, and the error for a full lock table ended it.

**Fix.** A full lock table counts as a lock that is in the way, so the relay goes on with what it read last. A new
relay [goes on with the captures that the WAL lists](postgres-relay-start-waits.md).

Two waits remain, and each ends with 57014 or 503. If an indexed table changes or the relay restarts meanwhile, searches fail until
there is room, because only the catalogues can show that an index is still exact. And PostgreSQL itself takes locks while it connects
the relay, as for any new session. With one to three entries free, open sessions wrote plain tables and the relay did not start. With four it did.

**Test.** The scenario `postgres/failures/a_full_lock_table`, and
`postgres::relay_start::it_takes_commits_while_the_lock_table_is_nearly_full`.

**Cost.** None.
