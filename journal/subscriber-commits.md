# Small transactions on a logical subscriber

A subscription applies one transaction at a time, and by default waits for no disk. With an index, each commit waits for its shards and then for the local WAL, and
no other commit shares either wait. **This is not solved.**

## Tried: no local flush

The worker committed asynchronously, and the relay flushed the WAL when its snapshot included a writer whose outcome it had not read. The code is in the commit
"Let a subscription commit without flushing the WAL". These are one-row transactions per second, in three alternating runs on a disk, with debug nodes on a busy machine.
The flush was switched by the subscription's `synchronous_commit`.

| | with the flush | without |
|---|---|---|
| no index | 5,173; 7,849; 5,412 | 150,512; 77,304; 79,168 |
| an index | 848; 998; 633 | 1,061; 838; 503 |

The guess was that the flush is half of the cost. It is about 0.17 ms of 1.2, and its removal was lost in the noise. That is not worth weakening "a visible commit is on disk", so it was taken out again.

## Not built

- **Several remote transactions in one local one.** After `CommitTransactionCommand` the worker calls `store_flush_position`, so it would report to the publisher what it has not committed.
- **Not waiting for the shards.** This is where the time is, but it gives up promise 2 for those commits, and the repair after a failover relies on that. The WAL would have to say which
  commits are unconfirmed, and a crash or a failover of a busy subscriber would then cost a rebuild.
- **The same, with the changes in the WAL,** so that the next relay can send them again. It needs no rebuild, but a new incarnation would have to complete the last one's streams. This is the design to try next.
