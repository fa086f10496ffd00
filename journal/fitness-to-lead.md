# A member's fitness to lead

**The problem.** Raft keeps a leader for as long as its own group can hear it. On five machines that normally did 2,700 commits a second:

| fault | commits a second | health |
|---|---|---|
| a node loses only its link to the database | 24 to 31 | called the node `up` |
| the leading store loses only its links to the nodes | none | |
| 100 ms of delay on one node | 705 | green |
| the leading store's disk at 20 IOPS | 206 | green |

## Options

Only the last was built.

1. **Forward batches through a follower** that the database can reach. It mends one of the four cases, and adds a hop to the commit path.
2. **A leader steps down when it finds itself unfit.** A fixed limit is wrong for some network or disk, and when the database is down every
   leader would step down, again and again.
3. **The map's leader assigns leaders** from the nodes' reports. It cannot help the stores, and it fails when the map's own leader is the member that is cut off.
4. **Each leader compares itself with its followers.** Chosen. Every process measures what it can reach, its round trips and its log's writes
   (`protocol/monitor.rs`). Followers send that with their answers to heartbeats, and the existing leadership transfer does the rest
   (`consensus/member/succession.rs`). One rule serves shards, the map and the stores, and PostgreSQL has only to answer and send probes.

## Not flapping

A transfer between stores ends every session, so a needless one is itself an outage. The danger is a measurement that is bad *because* the member leads.

- Commit latency is not used, since a follower cannot know what its own would be. All members write the same log and send the same probes.
- A probe can wait behind a leader's own batches. But each link has a connection from either end, and the bulk is on one, so the lower figure is taken.
- A latency is the lower quartile of 3 s. A busy machine has slow moments, and a slow machine has no fast ones. The price is that packet loss goes unnoticed.
- If all of that fails, probation doubles each time, so a fault that follows the leader around moves it fewer than 25 times in half an hour, and then ever more seldom.

## What it achieves

`bench/run failover --rows 1000000 --rate 1000`, once, on a quiet machine with 32 cores: three nodes, one shard, 1,875 transactions a second. And
five nodes and three stores on separate virtual machines with two cores each: ten shards, 500 transactions a second, faults made by the
hosts. Times are in ms, except the time until p99 was back to normal. On separate machines that counts to the transfer of leadership, if that came later. No answer was wrong, and no search failed.

| fault | one machine: longest pause | back in | p99 before, after | separate machines: back in | p99 before, after |
|---|---|---|---|---|---|
| a node is cut from the database | 1,633 | 2 s | 7.0, 7.6 | 2 s | 22, 21 |
| the leading store is cut from the nodes | 1,739 | 2 s | 7.4, 8.6 | 2 s | 22, 21 |
| a node's packets are 100 ms late | 208 | 8 s | 7.9, 8.2 | 8 s | 25, 23 |
| a node's disk is slow | 679 | 7 s | 7.6, 7.6 | 7 s | 20, 20 |
| the leading store's packets are late | 205 | 7 s | 7.2, 8.3 | 8 s | 21, 21 |
| the leading store's disk is slow | 795 | 7 s | 7.7, 7.9 | 8 s | 20, 22 |
| a node is down, and another restarts | 537 | 1 s | 7.7, 7.7 | 2 s | 21, 22 |
| a store is down, and another restarts | 653 | 1 s | 7.7, 7.6 | 1 s | 21, 20 |
| two disks are lost | 4,355 | 5 s | 9.2, 7.6 | 3 s | 19, 18 |

For separate machines, p99 is a typical second's. A slow disk is 400 ms more for each fsync on one machine, and 20 IOPS on separate ones. The last three rows are
[another change](two-of-three.md). Transactions that were open at a store when it lost leadership failed, as they do when it crashes.

With PostgreSQL on the same machines, under `pgbench` at 500 updates a second and a p99 of 10 ms, a cut from the database held commits up for 1.7 s. With a node
100 ms late, p99 was back in 8 s. A restart while another node was down cost 0.3 s. No transaction failed, and the index's sum was the table's.

The separate machines were first run at 2,000 transactions a second, which was nearly all that they could do: with no fault, p99 swung between 60 ms and 1.6 s, and a
backlog took up to 25 s to clear. That run says nothing about latency, but it is a test of flapping. In its eleven minutes, leadership moved only for a fault, and back after it.

## Health

`green` is a licence to lose a disk. A slow follower that is caught up does not take that away, and a replica in another region would otherwise keep a cluster
yellow for ever. So a slow member is always named, but makes health yellow only while it leads. A broken link always does.

## Wrong guesses

- *"One figure for latency is enough."* With network and disk added up, a disk at 40 ms hid behind a network that took 8 ms for everybody. One
  seed in 645 found that. They are now judged apart.
- *"The member with the most broken links is at fault."* PostgreSQL is one process, so a node that is cut from it has one broken link, and so has PostgreSQL. The
  status blamed the database. A tie now goes to the node.
