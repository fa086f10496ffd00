# Overload and hostile clients

## The problem

At full size, 3,800 searches per second gave fewer answers than 3,200 did. Each node refused searches by its own queue,
so a search that one of its 14 nodes refused had already been worked on by the other 13. Each answer cost half as much again.

A review also stopped commits, or took a node past 10 GB, with a few small requests. There were three causes:

- HTTP was served by the threads that carry Raft's messages, and search replies shared Raft's connections.
- Memory was *estimated* from the size of a request's body. A reply can be a million times larger than its request.
- Nothing limited HTTP connections, so they could take the file descriptors that the log needs.

## Admission: the options

| design | verdict |
|---|---|
| Each node refuses by its own queue (what we had) | Wastes the other nodes' work. Measured: 2,918 served of 3,800 offered, where 3,191 of 3,200 were. |
| A fixed limit on searches in progress at the receiving node | Not built. The right limit differs by a factor of 40 between clients that spread their searches and clients that use one node. |
| An adaptive limit (AIMD) with a queue in front | Not built. A few long reports would hold all its slots, so it needs rules for expiring them, and it repeats what the scheduler already does. |
| **The receiving node refuses by the queueing delay that the other nodes report** | Chosen. It keeps no state but a counter, and the reports already come with every reply. |

The hard part is to tell overload from the backlog after an election, since both are a long queue. The first must be refused
within 500 ms, and the second must be served in full even if that takes 2 s. Waiting to see whether the queue persists, as we did
(5 s), serves five seconds of searches late at the start of every overload. But the two differ in what came *before*: ahead of a
backlog nothing finished, and under overload searches finish all the time. So a node adds the time for which nothing finished to
the delay that it tolerates (`node/search/admission.rs`). That covers any cause of a stall, including a pause of the node itself.

## Memory: count it, do not estimate it

We could have given every structure a `size_bytes`, and each new aggregation would have had to remember to. Instead the
allocator keeps a count for each thread. A running search is charged at each deadline check, and a request's future is charged
after each poll. So bodies, parsed JSON, hash tables, `_source` and the replies from other nodes are all covered by one mechanism,
at the cost of one addition to a thread-local integer for each allocation.

Two things need care. Memory that changes threads must be handed over explicitly, which happens in two places: a search's result and a
peer's reply. And one step can allocate much before it is charged: 4 MiB of `[1,1,…]` parses into 2 million JSON values. That got a limit of its own.

## Wrong guesses

That any gap between finished searches is a stall. The unit tests passed, but at full size, with 11,000 searches per second offered,
the accepted ones took 3.7 s at the median. A node's own refusals leave gaps in which nothing finishes. Each gap raised its tolerance,
which lengthened the queue, until the allowance was at its limit of 3 s. Now a node that has lately refused a search earns no allowance.
[scaling-runs.md](scaling-runs.md#overload) has the figures from before and after.

That the backlog after a stall is no longer than the stall. When the leading store was killed at four fifths of the peak, commits paused for 1.1 s,
but the slowest machines then had queues of about 1.6 s, and 970 searches were refused. The allowance is now twice the stall.

That a node's own queue could now refuse simply by how long its first search had waited. A unit test showed the cores running dry:
that figure lags, so the node refused everything until the queue was empty. It still goes by the work that is queued.

## A shorter queue while refusing

With refusals rising between 200 and 400 ms of queue, twice the peak meant a standing queue of 300 ms, and a p99 of 750 to 1,100. That queue does nothing once it is standing.
It also fills the clients' pools of connections. On ten nodes, one driver with 256 connections to each ran out of them before the nodes refused enough, and its searches waited 6.7 s at the median.

Simply lowering the limits would refuse bursts that the cluster can absorb. So, as in CoDel, a node that has refused a search in the last half second goes by 50 to 150 ms. The nodes' mean queues were then 50 to 110 ms.
A root also used to remember the longest recent queue of each node, and now goes by the latest. The cost is that a burst which does pass 200 ms loses more searches than before.

## Refusing before the snapshot

[At full size](where-the-time-goes.md), 14,800 searches per second waited for a snapshot, and 4,600 were answered. So in an overload the same decision is now made first (`node/search/early_admission.rs`).
It needs the search's shape and shards, so the root guesses the index from the cluster map, and parses the body once more. Searches of aliases or patterns, and those with a token or a scoped key, are still decided afterwards.

We considered a second, cheaper gate in front of the first, which would refuse a share of all searches. It could not tell cheap searches from heavy ones, and would be one more rule that guards another, so we did not build it.
Nor do we always decide early: searches that wait out an election would fill the window, and the rest of that backlog would be refused.

These are from `overload_model.rs`, with 40 roots that are offered twice their peak for 10 s. No real cluster has measured it.

| | snapshots | served | the worst latency once settled, ms |
|---|---:|---:|---:|
| deciding after the snapshot | 40,000 | 20,275 | 205 |
| deciding before it | 20,324 | 20,220 | 181 |
