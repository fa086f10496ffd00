# The slot that was left on a former primary kept it from being synchronised

Harm: broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** On PostgreSQL 18, switching back after a switchover rebuilt every index. The former primary had logged that a slot of the same name existed.

**Cause.** Nothing dropped the slot on a server that had become a standby.

**Fix.** The connector drops its slot on a listed standby that has `sync_replication_slots = on`, unless PostgreSQL has copied it there. Elsewhere such a slot may be another tool's copy, and stays.

**Test.** `managed::standbys::the_slot_that_was_left_on_a_former_primary_is_dropped`, from PostgreSQL 17.

**Cost.** None.
