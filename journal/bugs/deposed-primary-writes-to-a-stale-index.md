# A deposed primary acknowledged writes to a stale index

Harm: loss
State: fixed
Found by: independent testers of standbys and of leads (models)

**How it showed.** A primary was cut off and replaced. After `suspend_index`, or if the index was stale already, it took writes that no search ever showed.

**Cause.** Only a transaction that had sent the shards a change confirmed the epoch.

**Fix.** Every transaction that writes an indexed table confirms it, and so does its `COMMIT PREPARED`. `suspend_index` waives that only while no other server is enrolled, or with `snapdex.only_primary`. [The design](../one-primary.md) has the options and the costs.

**Test.** `postgres::one_primary::a_deposed_primary_that_is_cut_off_takes_no_write_to_a_stale_index`.
