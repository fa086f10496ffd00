# Writes while a shard is down

Each write waited 10 s for its shard with its locks held, so writers of one row failed in turn. With eight of them, `drop_index` waited 79 s, and so did every `SELECT` behind it.
In the same test the last writer now fails after 4.7 s, `drop_index` takes 4.6 s, and the `SELECT` under 0.05 s (one run).

## When to refuse

The time now counts for the shard, and not for each writer (`link/src/stream/outage.rs`). The other options were reasoned about, and not built.

- **By silence alone** is simplest. But one limit would have to suit both a busy shard and a dead one, and writes would be refused all through the election after the nodes return.
- **By the link's poll of the nodes.** That loop itself waits for up to 10 s when the map has no leader.
- **By silence and pings, which was chosen.** A shard gets 5 s if most of its nodes do not answer, and 10 s if they do, counted afresh when they come back.

A refused writer still waits 20 ms, since its shard may have resumed an instant ago. So one row takes at most 50 refusals a second. The refusal comes at the commit, or when the queue is full.
Before the first refusal, a build that owns the shard is failed, since the serving generation may be sound.

## `drop_index`

- Waiting as `CREATE INDEX CONCURRENTLY` does would also wait for an autovacuum, without making it yield.
- Taking `SHARE ROW EXCLUSIVE` and upgrading it deadlocks with any transaction that has read the table and goes on to write it.
- So it takes that lock, tries for the exclusive one without waiting, and gives the first up. If a reader was in the way, it then queues as `DROP INDEX` does. By then writers are refused quickly.

## `suspend_index`

It takes the path of an index that the cluster has lost, so it adds no state and no WAL record. But rebuilds backed off to 5 minutes during an outage, and each attempt locked the table for 10 s. They now begin only once the map has a leader.
If the map has one and nodes are down, the rebuild is tried at once, and may hold up writers until it fails.
