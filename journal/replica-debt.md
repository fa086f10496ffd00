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
