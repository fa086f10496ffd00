# One primary at a time

**The problem.** Five bugs had one cause: a server decided from its own knowledge that it need not ask the map. It had no standby, or its index was stale, or it had been detached. Each of those can be true of a server that has been replaced and has not heard.

**The rule.** Every commit that wrote an indexed table confirms the epoch, before its commit record and after it. The only exception is a waiver (`postgres/src/waiver.rs`), which is somebody's word that this server is the only primary. `tests/model/epochs/commits.rs` has the rule.

| option | why not |
|---|---|
| Check only in `suspend_index`. | The index may have been stale before the failover. |
| Confirm only before the commit. | A commit can wait for a synchronous standby for any time, and is then acknowledged by a deposed server. |
| Confirm only after it. | Every write on a deposed server would be in doubt, where it can be aborted. |
| A lease. | Safety would depend on clocks. |
| Every commit hears from every standby. | One dead standby would stop all writes. |
| Move the map's leadership to a node that reaches the claimant. | It needs two timers, and misses a claimant that reaches the leader but cannot be called back. Forwarding keeps no state. |

An earlier page said that forwarding could not work, because the leader must call the claimant itself. That was wrong. The call only shows who is at an address, and the compare-and-swap orders the grants.

**What it costs.** These are counted from the code. Only [the total with the stand-in](cost-of-one-primary.md) has been timed.

- Each indexed commit has two rounds with the voters, without a disk write. The first runs beside the wait for the shards. The second adds a round trip to the relay, one to a node, and one from there to another voter. It runs after the locks are released, and waiting commits share it.
- Indexed tables cannot be written while most voters are down, even without a standby, and even in unmapped columns. The stand-in has no waiver.
- A commit that is in flight when the relay restarts waits for the next relay. If the map stays silent for `snapdex.timeout`, and at least 5 s, its session ends with 08007.
- The status opens a connection to each enrolled standby.

**What is left.** A restored backup takes writes unconfirmed, [unless a node tells it of a holder elsewhere](bugs/restored-backup-wrote-beside-its-successor.md). So does a server whose feed has never had an index. Where no other server is enrolled, a transaction that drops an index and sends the shards nothing is not confirmed. Nor is a restore's own loading of a table whose index it has yet to build.
