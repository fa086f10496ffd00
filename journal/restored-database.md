# A database that comes back from a backup

**The problem.** The rejoin rule protects a member whose peers remember more than it does. A lone
store has no peers, and a whole database can be put back to a backup. It then hands out positions that
the replicas have already passed, so they prove themselves caught up and answer from a history that the
database has forgotten. We found this by reading, and a test confirmed it: with 100 rows in the table,
twenty searches in a row counted 90, under green health.

**Considered, and not built.**

| option | why not |
|---|---|
| Refuse a snapshot that is far behind the replica | Pins are, and the database soon overtakes the replica again. |
| Have a new incarnation ask the nodes whether any is ahead of it | It must hear from all, or the one that is ahead comes back later. Then one dead node stops every failover. |
| Take incarnations or positions from the clock | No other answer rests on a clock. |

**Chosen.** What Raft does with terms, but with random numbers, since a restored counter repeats itself.
Each incarnation draws a signature. Its record in the feed names its predecessor's, its snapshots bear
its own, and the proof asks that the replica has followed the chain that far. It costs two numbers a
snapshot and no message.

**What that misses.** A replica that is behind the backup in the feed follows the new chain, but its log
may hold changes of a forgotten incarnation whose number is now used again. The link noticed that only
if its first batch ended at another number than the old stream did; an update of one row, before and
after, was acknowledged and skipped as a repeat. So a stream now begins with an empty batch, which costs each
shard's first commit in an incarnation one more round trip.

**Afterwards.** This gave only the feed an identity. Every other counter has one now, by [one rule](histories-before-epochs.md), and a restored database
[uses its nodes as they are](bugs/restored-database-fenced-by-its-nodes.md). What each part costs is on its page in [bugs](bugs/README.md).
