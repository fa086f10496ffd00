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

## Health

`green` is a licence to lose a disk. A slow follower that is caught up does not take that away, and a replica in another region would otherwise keep a cluster
yellow for ever. So a slow member is always named, but makes health yellow only while it leads. A broken link always does.

## Wrong guesses

- *"One figure for latency is enough."* With network and disk added up, a disk at 40 ms hid behind a network that took 8 ms for everybody. One
  seed in 645 found that. They are now judged apart.
- *"The member with the most broken links is at fault."* PostgreSQL is one process, so a node that is cut from it has one broken link, and so has PostgreSQL. The
  status blamed the database. A tie now goes to the node.
