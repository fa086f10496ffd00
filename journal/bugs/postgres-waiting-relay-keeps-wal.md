# A relay that waited to start kept all WAL

Harm: hang
State: fixed

**How it showed.** While a new relay [waited](postgres-relay-start-waits.md) for a standby or a lock, its slot did not advance, and tables without an index went on being written. The WAL would have filled the disk, or cost every index at `max_slot_wal_keep_size`.

**Cause.** The slot was advanced only by relays that [failed and were started again](postgres-dropped-database-keeps-wal.md). One that waits does neither.

**Fix.** Each wait of a starting relay polls, and every 5 s reads the WAL into the checkpoint and advances the slot. Once it has taken the slot, it writes checkpoints as a serving relay does.

**Test.** The two tests `postgres::relay_start::it_releases_the_wal_while_it_waits_for_*`.

**Cost.** None.
