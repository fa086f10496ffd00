# After a switchover, the old primary's slot kept all WAL

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** The old primary followed the new one as a standby, and its WAL grew without limit
(`demoted_primary_keeps_all_wal`).

**Cause.** No relay runs on a standby, so nothing advanced the slot.

**Fix.** A server that starts as a standby runs a short-lived worker that drops the slot. A promotion begins a new feed
anyway.

**Test.** `postgres::standbys_and_copies::a_primary_that_becomes_a_standby_gives_up_its_slot`.

**Cost.** A primary that is started as a standby, and then as a primary again without a promotion, has stale indexes.
