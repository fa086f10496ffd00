# Signs of life never wait behind data

## The problem

An independent tester (a model) limited the members' ports to 100 Mbit/s, and caused no fault. [One row of 15 MB](bugs/one-large-row-stopped-its-shard.md) stopped its shard for good, [a bulk update](bugs/bulk-update-took-its-shards-down.md) took its shards "down", and [a build](bugs/build-deposed-the-leading-store.md) deposed its store.
Heartbeats, votes, probes and confirmations shared one queue of 64 MiB with rows, and fed timers of about a second. Lateness then made more traffic, since it was taken for loss.

The simulation could not find this, because its sockets took any amount at once.

## What was chosen

1. **Small frames pass large ones** (`protocol/transport/outbox.rs`, `backlog.rs`). A frame above 32 KiB leaves in pieces, and each write has all the small frames and one piece. `TCP_NOTSENT_LOWAT` keeps the kernel from becoming the queue.
2. **Order is asked for by name.** A *flow* is a shard's batches, or a Raft group's appends. Its frames keep their order whatever their size, and flows take turns of 256 KiB.
3. **Nothing is sent again for being late.** The link looks for a leader with an empty batch, whose answer also says what that leader has (`link/stream/leader_calls.rs`). A Raft leader finds out about lost entries with an empty append (`consensus/member/flow_control.rs`).
4. **Moving bytes are progress.** A writer's 10 s begin again while its shard's batches leave the database, or the leader says that they are leaving it. That stops counting once the batches have failed twice, or a path that drops only large packets would hold writers for ever.
5. **No samples of latency are taken of a process with a backlog.** Its own port's queue would make it look 20 ms slower than its idle followers, which is enough to depose it.
6. **A call over a connection of its own** has a second for each round trip, and not for all five.

## The options

| option | why not |
|---|---|
| A third connection for signs of life | It could fail alone, so a heartbeat would no longer show that entries can pass. |
| A list of urgent types, with one queue for the rest | This was the first design. A short commit to another index would still wait for all the bulk, and so would every report and snapshot that nobody thought to list. Size needs no list. |
| Flows that take turns by pieces, as in HTTP/2 | A receiver would hold a partial frame for each flow, up to 64 MiB for each peer. With whole frames it holds one, as before. |
| Ignoring heartbeats' answers while the peer's queue is backed up | The member would have to know the transport's state, and what the kernel and the network hold would still be sent again. An empty append needs no such knowledge. |
| Asking "do you lead?" without logging anything | A deposed leader says yes for up to 1.5 s, and the answer would not say which batches the new one has. |

None of these was built. Three guesses were wrong:

- At first only the process with the backlog left its samples out, since a link's latency is the lower of its two ends' figures. One simulated seed in 45 then deposed a node: each end had spoilt the other's samples in turn.
- I expected the empty append to replace the special case for a follower whose disk hangs. Its test then saw 23 entries offered in place of one, so the case stays.
- I meant to delete `LeaderLookup`'s allowance for a large request, and its limit of 10 s for an attempt. Batches no longer go that way, but a definition of 1 MiB does, and a handler may hang. Both stay.

## What it gave

Three nodes on one loaded machine, with ports limited by `htb`. "Before" is the tester's runs of cb9dfb1e.

| at 100 Mbit/s | before | after |
|---|---|---|
| a row of 15 MB | refused, and the shard stayed down; 2 GB sent in 90 s | commits; 45 MB sent, which is three copies |
| an update of 120 MB in 24 shards, which the link carries in 10 s | refused | 10 s; 127 MB sent |
| the longest pause of short commits beside it | 5 to 24 s, and up to 35 refused | 0.7 s, and none refused |
| a build of 120 MB by the stand-in | six of six failed | the first succeeds |

The simulation's ports now have a bandwidth, and its sockets a buffer that honours `TCP_NOTSENT_LOWAT` (`--faults narrow-links`). At 10 to 1,000 Mbit/s and up to 300 ms, the traffic was 1.01 to 1.06 times the rows, heartbeats included. With the former transport seven of its first eight seeds failed, six of them because a build sent 1.7 to 3.6 times its size.

## What it cost

None of this has been timed on a fast network.

- A large frame is copied once more at its receiver, and takes a system call for each 32 KiB in place of each 256 KiB.
- After a change of leader, the first batch waits for an empty one to commit. A follower that was silent gets its entries one round trip later.
- A leader whose network turns slow is not replaced for as long as it has a backlog without a break.
- A short commit still waits behind a large row of its own shard, and a frame above 32 KiB behind any large row to the same peer.
