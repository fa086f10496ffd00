# A shard whose replicas had all lost their Raft logs was never rebuilt

Harm: hang
State: fixed

**How it showed.** Both nodes of a shard with two copies lost `log/`, and kept `shards/`. The table took no commit again, and health was red with no problem listed.

**Cause.** A replica whose log does not reach its checkpoint may not lead until it has a leader's checkpoint, so there was never a leader. But each replica reported itself as sound, so the link waited for it.

**Fix.** Such a replica reports that only a peer's files can help it. If that is so of all, the index is marked as stale and rebuilt.

**Test.** `a_shard_whose_logs_are_all_lost_is_rebuilt`.

**Cost.** Those replicas could still answer searches, which are now refused until the rebuild has ended.
