# A relay that waited to start kept all WAL

Harm: hang
State: fixed

**How it showed.** While a new relay [waited](postgres-relay-start-waits.md) for a standby or a lock, its slot did not advance, and tables without an index went on being written. The WAL would have filled the disk, or cost every index at `max_slot_wal_keep_size`.

**Cause.** The slot was advanced only by relays that [failed and were started again](postgres-dropped-database-keeps-wal.md). One that waits does neither.

**Fix.** While a starting relay waits for a fence, it reads the WAL into the checkpoint every 5 s and advances the slot.
That missed the locks that PostgreSQL takes while it connects the relay, such as the one on `pg_db_role_setting`, which any role can hold by `CREATE RULE`. The relay now gives those up after a second, and fails.

**Test.** The two tests `postgres::relay_start::*releases_the_wal_while_*`.

**Cost.** None.
