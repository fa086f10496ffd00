# Separate hosts, and cutting their power

`kill -9` keeps the page cache, so no test had ever depended on an fsync. Nor had Snapdex left
loopback, where a dead peer always closes its connections. This was done twice. [The second
time](#again-after-the-commit-path-was-rewritten) is the one that counts.

## What was run

Two clusters, on virtual machines of two cores with one process each: three nodes and three stores,
and one node and one store, which have no peer to heal from. Each was started from one file, as
[the guide](../docs/deploy.md) says, and that worked as written. A power cut
killed a machine's processes without closing their connections, and dropped its unsynced writes.

The client was a throw-away script on a ninth machine. Six writers inserted, updated and deleted up
to 400 rows each way in a transaction, over four shards, and recorded every outcome. Each kept a
model of its rows. Every fresh search had to show, for each writer, exactly the count and sum of one
commit, no older than the last that was acknowledged or seen. A pin was read throughout, and another
index was built and dropped again and again. Every few seconds a *full check* waited for green,
compared the models row by row with SQL and with each node, read the pin by HTTP and by SQL, and ran
`verify`. Now and then a cut came before the last one's check had ended.

| | three of each | one of each |
|---|---|---|
| cuts of every machine at once | 38 | 39 |
| … of which with disks held to 400 operations a second | 11 | 11 |
| cuts of one node | 5 | 7 |
| cuts of one store | 7, at least 5 of the leader | 10 |
| cuts of a node and a store | 13 | |
| partitions | 11 | 1 |
| machines replaced by empty ones | a node, a store | |
| builds of an index that a fault cut short | 13 | 12 |
| commits acknowledged (rows changed) | 123,407 (13 million) | 176,434 (19 million) |
| commits refused | 31 | 36 |
| commits unknown: found committed, found aborted | 17, 166 | 11, 216 |
| fresh searches judged | 48,487 | 48,177 |
| full checks | 239 | 349 |
| besides: new clusters cut within about a second of a member's first start | 9 | 6 |

These are sums over several runs, between which the faults below were mended. After the last change
to the log's writing, each cluster had 17 cuts of every machine.

**No acknowledged commit was lost, no answer was wrong, no pin changed, and no log named a damaged
file.** To see that the cuts bit, we made `fdatasync` do nothing. After one cut the lone store had
lost its tables, and the lone node refused to start.

## What was found

| fault | how we knew | now |
|---|---|---|
| `verify` waited on a store that had lost power, for what would have been TCP's two hours. | It hung twice. | Its session is probed after 3 s. No test: loopback cannot fall silent. It did not hang again. |
| Each crash leaked the log files that the engine was keeping for reuse. | A node's log was 1.7 GB after 18 cuts, against a promised 512 MiB. | Reuse had just been turned off for another reason. A test, which fails with reuse, keeps it so. |
| A process that kept dying young never purged its log: the engine moves an idle group's entries at the tenth attempt, 20 s after a start. | A lone node's log reached 2.2 GB. On the slow disk it then could not open it between cuts, and was away for 124 s. | The first purge makes all ten attempts. No test. After eight cuts 13 s apart, logs were 223 MB at most, though other changes to purging share the credit. |
| After a partition, some replicas applied nothing for 10 s. The leader had lost a window of 64 messages, narrowed it to 4, and wrote off one a heartbeat. | Green came about 12 s after a partition of 6 s had healed. | A silent follower is probed afresh, and a simulated story tests it. Three such partitions were green and checked within 3 s. |
| A long write was several batches with one fsync, but on opening the engine checks only the last batch's entries. A page missing from an earlier one would stop the process when it was read, at every start. | By reading. A test that withholds single pages then showed it. | Every batch is synced before the next, and may be 1 MiB instead of 256 KiB. |
| After `kill -9`, entries that were only in the page cache were taken as durable. A power cut just afterwards could lose what had been acknowledged. | By reading; never seen. | The log's files are synced on opening. No test. |

Syncing each batch may cost something under bulk load. These are commits a second in three runs of 3 s
of the `load` example, with six groups on one virtual machine of four cores, whose speed varied:

| entries | before | after |
|---|---|---|
| 500 bytes | 55,147, 45,682, 47,699 | 46,936, 48,497, 49,412 |
| 500 kB | 476, 825, 745 | 639, 659, 640 |

## Again, after the commit path was rewritten

Batches in flight, appends answered early, gathered commits, moves and the handling of disks were all
new, so it was done afresh. This time the client is kept: it is
[`check-hosts`](../tests/promises/CHECKS.md#on-your-own-machines). Every commit also inserts a row
that is never changed, so a later commit cannot cover the loss of an earlier one.

Three stores and five nodes each had a virtual machine of two cores, and the client a ninth. At commit
`a47e53b` one cluster had three runs in 16 minutes, each with a new index of 12 shards. The power came
back after 1 to 3 s.

| | plain | slow disks, and a drain | a bad network, and lost machines | in all |
|---|---|---|---|---|
| writers | 32 | 32 | 48 | |
| cuts of every machine at once | 13 | 15 | 6 | 34 |
| cuts of a store and a node | 12 | 2 | 3 | 17 |
| cuts of one machine; of two nodes | 12; 0 | 1; 1 | | 13; 1 |
| partitions: full, one-way | | | 6, 8 | 14 |
| machines destroyed and replaced by empty ones | | | the leading store and a node, together | 2 |
| commits acknowledged | 228,953 | 53,069 | 204,614 | 486,636 |
| commits refused | 0 | 0 | 30 | 30 |
| commits unknown: found committed, found aborted | 117, 373 | 11, 471 | 59, 548 | 187, 1,392 |
| fresh searches judged | 74,838 | 54,688 | 58,789 | 188,315 |
| reads of pins | 1,125 | 816 | 744 | 2,685 |
| `verify` passed | 54 | 59 | 42 | 155 |
| **violations** | **0** | **0** | **0** | **0** |

- The slow disks did 400 operations a second, and 100 for the last four cuts. Sixteen of that run's cuts
  came while replicas were moving, at 2 MiB a second: off a node, and then back to it.
- The bad network added 10 to 30 ms and lost 3% of packets, during nine partitions and four cuts. Eight of
  the partitions cut off the leading store. One cut of every machine came inside a partition, and one while
  the replaced machines were being refilled.
- After a cut of every machine, commits began again within about 3 s of the start, or 8 s on the slowest disks.
- No process logged an error or a damaged file, or stopped by itself. The logs of the two destroyed machines
  were last read just before they went.

### What it found

An earlier round, at `97f0fe4`, **failed**. With the leading store cut off on the bad network, a commit that
had been refused was in the table and the index. We feared for the new commit path, but that was sound. The
store had answered "outcome unknown", and then closed the session with the error 57P01. When both arrived in
one read, the blocking Rust driver reported the second, and any error but 08007 means "not committed". On a
fast network the first had been read before the second came, so no test on loopback had met it.

PostgreSQL can send the same two messages, so we might have let the judge take 57P01 as unknown. But users
are told otherwise, and theirs is the code that would do the work twice. So since `e4dcdde`, straight
after a commit, the farewell is only a warning. Six such partitions had given 115 commits the error 57P01,
and 30 of 48 writers a violation. The same six then gave none of either.

The client had a fault of its own: its searches waited two minutes on machines that had lost power, so the
first run judged few. They now time out after 3 s.

### That the check can fail

With the [planted bug](../simulation/README.md#the-planted-bugs) `fsync-skipped`, one cut of every machine was
enough, though not as we expected. Each store saw that its log ended before the point that it had noted as
reached, and waited as `damaged`: the commits were gone, but nothing wrong was served. So we ran it again and
deleted those notes before the restart. Then all 3,517 acknowledged commits were silently lost, and the check
reported it for each of its 16 writers.

## What this does not show

- On these machines any fsync saved every earlier create and rename. So a missing sync of a *folder*
  could not show, and those were only read.
- No block was ever half written, and we could not choose which unsynced pages survived. The engine
  writes its own copies of old entries several batches to an fsync, so the missing page above could
  still happen there.
- A machine was back on the network at once after a cut, so its peers soon got a reset. Only the partitions
  and the destroyed machines stayed silent.
- One later change to how a replica takes the feed, `6ce5218`, was not in the run.
- The load was at most about 1,900 commits a second, far below the peak.
- We expected to find a missing fsync. Every fault that a cut exposed was about time or space.
