# Bulk work waits for the replicas' debt

## The problem

One acknowledgement did two jobs. It said that a batch was durable, and it was the only brake on bulk work, so a leader withheld it until a large batch had been indexed.
A slow indexer therefore [looked dead](bugs/slow-indexing-failed-writes.md), and so did [a new leader that was behind](bugs/returning-node-led-before-catching-up.md). Credit during a long replay mended some of that, and
[let each large commit admit the next](bugs/bulk-edits-outran-the-replicas.md). No brake heard of followers, merges or searches.

## The design

A leader acknowledges a batch once it is committed. It computes the stream's serial from the batches' headers, and reads from its log those that it did not propose (`node/shards/acknowledgement.rs`).

The link keeps a window of unindexed bytes for each stream, and asks all the shard's replicas with a long poll when they have indexed each slice of it (`link/stream/replica_debt.rs`). [LIMITS.md](../crates/cluster/LIMITS.md#bulk-work) has the figures.

## Options that were argued, and not built

- **Bytes for each round of the disk gate, halved under debt.** That was the first plan. A round takes 500 ms, and a writer spends its bytes at the start. A short commit then waits behind up to half a second of indexing, and every fresh search with it. A window bounds that directly.
- **The debt in each acknowledgement.** A writer that is held back sends no batch, and so would hear nothing. It would also be only the leader's debt.
- **Waiting for a majority, or for all.** With two copies, one that returns would stop bulk work. So half of those that answer decide.
- **Reading a header without decoding its batch.** A replica skips a batch that is corrupt anywhere, so the leader would acknowledge changes that nobody applies.
- **Skipping segments by their range of keys in a replay.** That does nothing for random keys. Scanning the smaller side bounds the cost by the shard's rows, whatever the keys.

## What stayed

- The waits that keep a sixteenth of a node's memory in flight, since they bound batches that are not yet durable, across shards.
- The growth of n-grams. It now divides the window, where it divided the queue.

## What it does not do

- Transactions under 64 KiB never wait for merges or searches, and neither do the connector's changes. A flood of them is held only to the pace of indexing.
- A view's commits that wait to be assembled are not counted as debt.
- Searches still wait while one large commit is replayed.

## What it costs

A million rows in 6 shards, on three nodes beside PostgreSQL. The update changes 400,000 of them. Each cell has two runs of cb9dfb1e, and then two of this change, made in turn.
**These figures are rough.** The machine had a load of 130 to 230, with no idle time on the cores in use, and only cb9dfb1e was built with LTO. Runs of one build differ by up to 2.6 times.

| seconds | nodes of 512 MiB and 2 cores | of 4 GiB and 3 cores |
|---|---|---|
| a first build | 10.4, 11.8 → 24.8, 9.6 | 3.4, 8.0 → 7.0, 6.9 |
| the update, until its commit returns | 4.0, 3.5 → 13.0, 5.3 | 3.8, 4.2 → 5.0, 5.0 |
| the same, until a search sees it | 6.5, 4.7 → 13.7, 5.6 | 4.3, 4.8 → 5.3, 5.2 |
| a rebuild, which now includes its merges | 16.1, 9.7 → 40.3, 35.4 | 5.2, 7.9 → 16.5, 12.5 |
| a short commit, in ms | 4.5, 4.2 → 6.8, 3.0 | 4.3, 4.1 → 5.3, 4.8 |

So a bulk update took a quarter longer on the larger nodes, and 1.5 to 3.3 times as long on the small ones, where it waits for merges. A rebuild took 1.6 to 3.6 times as long, and left the small nodes with 7 segments in place of 275 to 471.
The runs are too noisy to say what a first build or a short commit costs.

## A wrong guess

That a leader could acknowledge whatever its replica does. One that [has lost the feed](../crates/cluster/node/src/shards/feed_silence.rs) then took commits for ever, and the database would have kept all their feed.
An existing test caught it. Such a leader now stops after 1 MiB. An independent tester (a model) saw that the old bound of 1 GiB had gone too, for a replica that stalls for any other reason. That is back, as 1 GiB beyond a batch that the replica has yet to apply. Only its arithmetic has a test.

Waiting for the replica had also kept a leader from outrunning its own disk. Without that, one whose disk hung queued 100 MiB in the second before it stepped down. An existing test caught it, but only on an idle machine. A leader now holds proposals while its unsynced entries have used up their share, as a follower drops appends.

An independent tester (a model) found two more. A floor in proportion to the window was 1 KiB a second beside a `path_hierarchy` tokenizer, so an update timed out during one slow merge. A stream that a writer waits for now gets 64 KiB.
And a commit's wait for indexing could outlast a `statement_timeout` of 2 s, though its changes were durable. It now takes a quarter of the timeout at most.
