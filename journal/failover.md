# A failover without a rebuild

## The problem

A promotion began a new feed, so every index was rebuilt: 14 s for a million rows, and over an hour at the target size. Patroni's routine restart of a primary through standby mode did the same.
Standbys can work the feed out from their WAL. The difficulty is the commits that replicas have applied and the promoted standby lacks. Even synchronous replication leaves some, since the relay reads the local disk.

## Options

| option | outcome |
|---|---|
| Feed only what every standby has | Fresh searches would wait for the slowest standby. Not built. |
| List the keys that lost commits touched, and send their rows again | The first plan. It needs a reader of every kind of table, a writer that holds all others back, side records that may name no version, and a way to resume it if a second failover interrupts it. Not built. |
| Append a commit that reverses the lost ones | A version would begin twice, which the undo log's sums and the merges' counts forbid. Not built. |
| **Truncate the undo logs** | Chosen. The first plan had to keep the horizon behind the standbys anyway, and then a replica can already show the table at the fork. No table is read, and no replica waits for another. |

Going back would have broken everything that takes positions to grow: checkpoints, the feed's trimming, leases. So the promotion's record skips 2³² positions for each epoch, and a replica goes back and takes that record in one step.
A merge or a checkpoint that is running then is discarded when it ends, since waiting for it would grow with the table.

`tests/model/failover` passed at the first attempt, in 3 million states with three commits and two promotions. Without any one of its four safeguards it fails within six steps. It leaves the shard's stream out, which `index/tests/failovers.rs` has.

## Standbys

A base backup's checkpoint of the relay is usually older than the backup's first WAL, so a standby asks the holder for one. The first plan also gave it a slot. That is needless, since it can always ask again, and a slot could fill its disk or be dropped by Patroni.

Two holes were found by reading, and not by tests. A primary that began a new feed logged nothing, so its standbys would have gone on with the old one. And a standby's snapshot lists running transactions in `subxip`, which the extension did not read.
That had been harmless only because every index was stale after a promotion.

## The deposed primary

It could acknowledge a commit whose changes the shards already had. Sending an empty change at each such commit would not stop a primary that is cut off together with a shard's majority. So each commit asks the map's voters, beside its wait for the shards, and only while a standby is enrolled.
The cost of that has not been measured by itself.

A new primary cannot know what the old one committed unheard, so the status has two numbers: the commits that were undone, and the writers whose outcome never came.
