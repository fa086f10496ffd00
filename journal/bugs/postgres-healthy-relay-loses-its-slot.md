# A healthy relay lost its slot, and every index with it

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With `max_slot_wal_keep_size` set as the documents advise, a burst of writes to any table made every
index stale, although the relay had read all the WAL (`healthy_relay_loses_its_slot`).

**Cause.** The slot advances after a checkpoint of the relay, and those were made only every 10 s.

**Fix.** A checkpoint is also due after a quarter of that limit, and the slot advances as soon as the file has been
written.

**Test.** `relay::feed_log::tests::a_burst_is_checkpointed_long_before_the_slot_would_be_lost`, and
`postgres::wal::a_burst_advances_the_slot_before_the_next_checkpoint_is_due`.

**Cost.** More checkpoints during a burst, if the limit is set.
