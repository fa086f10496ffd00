# One store with a disk from before a restore took over, and every commit since the restore was lost

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** The stores were put back to Monday, and later one was given its Tuesday backup. It won the next election, with health green
(`store_disk_from_before_a_restore`, `a_store_from_an_abandoned_history_loses_commits`). A shard's log from another history spread in the same way.

**Cause.** Raft takes entries with equal terms and indexes to be equal, and a restore has both used again.

**Fix.** Each term has a nonce, and each log keeps a lineage of them. Members compare lineages before anything else passes between them, and the one that a majority
contradicts gives up its log. A store sets its files aside. See [histories.md](../histories-before-epochs.md#raft-logs).

Comparing only at a member's start would not do: a log from before the fork agrees with both branches, and may follow one of them later. Nor would commit indexes alone,
which are saved late. Hence a leader now waits for its first entry to commit, so that a second entry is proof.

**Test.** `consensus/member/simulation/restores.rs` and `three_members_survive_restores`, and two tests in `tests/suite/store_histories.rs`. The planted bug `foreign-log-trusted`
takes the fix out, and `restores_catch_members_that_trust_any_log` shows that the simulation then fails.

**Cost.** The first proposals of a term wait for one more round of fsyncs. The log's records, the store's checkpoint and Raft's messages have new fields; a store's older files are still read, and their
terms have no nonces. A member that missed more than 256 terms is treated as foreign. A member gives no checkpoint to a peer until it has rejoined.
With two copies of a shard, a foreign log is never outvoted, and the index must be rebuilt.
