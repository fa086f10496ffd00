# What a commit still waits for, and when a store hands over

[At full size](where-the-time-goes.md) a commit took seven round trips, and 1,000 sessions need it to take about four. A starved store also kept leading, and another handed over during a build.

**Decision:** remove only waits that no safety argument rests on. A commit beside the stand-in is now four trips in a row, and little else. **The gain that we could measure is small:** 5 to 13% with 128 clients and round trips of 10 ms, and about 3% at 6 ms.

## The trips

With `bench/pair`'s proxy, a message that is delayed by at least 2 ms takes about 3, since the proxy's timer counts whole milliseconds. One client's transaction took 26 to 30 ms before this work. That is four trips, so [the direct confirmations](cost-of-confirmations.md) had already removed most of the other three.

| step | trips | what else it waited for at full size, mean ms | now |
|---|---:|---|---|
| to the shard's leader, and from there to a follower | 2 | About 2 for the next group. At the target's rate, a window of four batches would often be full. | Up to eight batches are in flight, while they hold at most 32 KiB. |
| the first confirmation | beside that | | |
| the store's log | 1, and two fsyncs | 0.7 for the next entry, 1.6 to apply it, and about 4 that no stage explains, which includes the wait for the session's thread | The second confirmation does not wait for the session. |
| the second confirmation | 1 | The next round, of which three overlapped. A slow voter, for 5 ms. | Six rounds overlap. After a slow round, all voters are asked at once. |

**The second confirmation** must begin after the commit is durable, and it still begins only once the commit is also applied. It used to follow the release of the locks as well. But the map cannot observe that, and a session could always stall between a round and its answer.
So the task that sees an entry applied asks for one round, for all of the entry's commits. A large commit, which becomes visible later, asks for its own afterwards. PostgreSQL is unchanged, since its backend waits for a standby before it releases its locks.

**Asking all the voters at once** sends no more packets on a network whose round trips pass 5 ms, where every round was hedged anyway. We drew independent round trips with the full-size run's p50 and p90, and three answers of five then took 7.5 ms and not 9.8. That is an estimate: the proxy's delay is constant, and its clusters have three voters.

A node's calls for snapshots share the code of the rounds, so six of those overlap too. By the full-size figures that saves a search about 2 ms, and costs the store up to two thirds more of these calls. Neither was measured.

## Measured

These are `commit-stand-in` with 20,000 rows, in debug builds, on a machine at a load of 80 to 150. Each row is one run with both builds. **The three changes were measured only together**, because each further build took five minutes.

| round trip, ms | clients | mean transaction, ms: before | after | a batch's p99: before | after |
|---:|---:|---:|---:|---:|---:|
| 6 | 1 | 28.8; 26.0; 30.0 | 25.6; 25.9; 29.7 | 32; 29; 34 | 28; 28; 33 |
| 6 | 16 | 30.0; 33.2 | 26.6; 34.1 | 37; 43 | 31; 43 |
| 6 | 128 | 33.1; 32.8; 38.4 | 29.3; 31.8; 37.4 | 43; 45; 53 | 36; 40; 49 |
| 10 | 128 | 51.5; 83.3; 53.1 | 49.0; 74.3; 45.9 | 70; 134; 73 | 57; 113; 55 |

The first run at 6 ms gained 11% even with one client, which none of the changes can explain. It did not repeat, so take it for a difference between two starts. No answer differed between the builds.

Beside PostgreSQL, before this work, the median transaction took 21.9, 24.1 and 30.0 ms with 1, 16 and 128 clients, in one run at 6 ms. The goal for a `COMMIT` is 3 ms plus 1.3 times its log write, one trip and a node's fsync.
With folders in memory that is about 11 ms beside PostgreSQL and 19 beside the stand-in, so **both miss it**. We did not time the changed extension, or run `bench/pgbench`.

`bench/pair` kills each new cluster as soon as it is green, and starts it again behind its proxies. At a load of about 200, one of the two clusters then did not recover within 45 s in 3 of 13 runs of the earlier build, and in 1 of 19 of the new one.
Its members refused each other as being of "another cluster of the same name". It did not happen in 30 such restarts without proxies.
The logs show why. Behind proxies, a store's nodes all have new addresses, so it counts as moved. The stores were started first, and one that reached no node drew a new id, as a copy must. The benchmark now starts the nodes first.

## Not done

- **The second confirmation beside the log.** A commit could stall past a failover, and still be acknowledged.
- **A snapshot's check of the leader beside the search.** It would save a trip, but the feed uses that time to reach the leaves, which would then wait for it. It also needs a change to the model.
- **More entries of the log in flight, or more rounds of ReadIndex.** At full size about five of the eight entries were in flight, and a check of the leader took less time than an entry.
- **Groups less than 3 ms apart.** At 2 ms a commit would gain half a millisecond, for a third more packets.

Four trips of 9 ms are still more than 30 ms. Fewer need the rows in the commit's record, which is a redesign.

## When a store hands over

Stores now report stolen time, as nodes do. But a transfer between stores aborts every open transaction, so the leader tells Raft what is at risk.

| rule | why |
|---|---|
| Stolen time counts only after 15 s without a break, and the usual 4 s follow. | It comes and goes. And stores on one machine differ only while a moving average catches up, as after a restart. |
| It must also have lasted for longer than the oldest open transaction. | To wait until no long transaction is open would never end where they overlap, as the benchmark's sellers do. This waits only for those that began before the trouble. |
| During a build, a leader stays unless it is cut off or stopping. | A build cannot resume, and slow commits cost less than twenty minutes of work. The price is that a slow disk, too, keeps leading until the build's transaction ends. |

Other long transactions do not keep a leader whose disk or network is slow, since that would stretch a recovery of 7 s to their length.

We gave three real stores a made-up `/proc/stat` each, in mount namespaces. A leader that lost 45% of its time handed over after 22 s. With a build's transaction open it stayed for all 40 s of that, and handed over afterwards.
