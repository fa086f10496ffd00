# What grew with the number of nodes

Before paying for 40 machines we ran 40, and then 200, small nodes on one: `bench/run wide`. Its figures are in
[scaling-runs.md](scaling-runs.md#many-small-nodes-on-one-machine). The machine was shared, with a load of 40 to 150 before our own,
so we went by counts of messages wherever we could. The worst finding has [a page of its own](even-covers.md).

## Beats

Every node has a connection to every other and one back, and both ends of each sent a beat four times a second. An idle node of 40 took
421 messages a second, and 336 of them were beats by that arithmetic. At 200 they would have been 1,600.

Only a caller needs to know soon that its peer is silent, and only while it is owed something. So now it beats only then, and the callee echoes
(`protocol/transport/pulse.rs`). A call to a silent peer fails after 2 s, as before.

| messages a second at an idle node | 5 nodes | 10 | 40 | 200 |
|---|---|---|---|---|
| before (1fa9fe0) | | | 421 | |
| after | 94 | 94 | 123 | 162 |

At 40, its CPU went from 2.7% of a core to 1.4%. What is left is Raft's heartbeats, which go to four neighbours whatever the size, and announcements,
which are spaced so that a node sends at most 40 a second. The price is that a paused peer to which nothing is being sent is noticed later.

## Founding

Every node asked every other whether the cluster was new, and each answer named all the nodes. Each node that then got the map had a request for
it waiting from all the rest. Both are cubes, in bytes. Now the first node by name calls the roll while the others wait on it, and a node with no map
asks five. We read this in the code, after nodes of the first cluster of 200 had complained of waiting for over 10 s, and have no time from before.

Starting 200 nodes still takes 13 s here. Their 40,000 connections are all opened at once, and many time out at the first try.

## What we expected, and did not find

- **The map.** It is 30 KB at 200 nodes, and is sent only when it changes.
- **Threads and memory.** They do not depend on the number of nodes.
- **Extra rounds for top terms.** Searches took 1.77 rounds at every size. But at so few rows most shares send all their terms, so this shows little.

## What failed

- Health asks every node. Our harness waited for green by asking each of 200 in turn, beside a balancer that probed each with a search, and the first run had to be stopped.
  It now asks three, and the balancer only greets. The product is as it was: see [limits](../docs/limits.md#placement).
- Two runs failed while loading, with the machine's load at 90 and at 350. In one the store lost its lead. In the other, of 200 nodes and two million rows,
  a shard could not make its changes durable in time. We put both down to the machine, without proof, and ran the second again with a fifth of the rows.
- The first version of the scenario measured searches after writes and beside the report, and got anything from 2.0 to 7.7 ms of CPU for the same search.
