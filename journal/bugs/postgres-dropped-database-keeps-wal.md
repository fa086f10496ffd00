# The slot of a dropped database kept all WAL

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After the served database was dropped or renamed, the server's WAL grew without limit
(`dropped_database_keeps_all_wal`).

**Cause.** The relay failed to connect at every start, before it had taken its slot.

**Fix.** Every fifth start in a row that has not served first reads the WAL into the checkpoint and advances the slot,
which needs no database. If the feed is lost, it drops the slot.

**Test.** `postgres::wal::a_relay_whose_database_is_missing_releases_the_wal_and_keeps_its_feed`.

**Cost.** None.
