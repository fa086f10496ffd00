# Any role could stop the relay by filling PostgreSQL's lock table

Harm: hang
State: partly fixed

**How it showed.** With a few entries free, plain tables were written, but indexed writes and searches failed and pins
were lost (`full_lock_table_stops_commits`).

**Cause.** The relay locks about 30 catalogues each second, and the error for a full lock table ended it.

**Fix.** A full lock table counts as a lock that is in the way, so the relay goes on with what it read last. Searches
still wait if an indexed table changes meanwhile, and a relay still cannot start until there is room.

**Test.** The scenario `postgres/failures/a_full_lock_table`. What is left is shown by
`tests/known-issues/postgres/full_lock_table_keeps_the_relay_down.py`.

**Cost.** None.
