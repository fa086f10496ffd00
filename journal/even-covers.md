# Keeping the nodes equally busy

## The problem

Placement gave every node as many replicas as any other, and we took that to mean as much work. But a search uses
one replica in three, and the cover always took the node that had most of what was left. Sixty shards lay on 13
threes of nodes, and the fortieth node had taken a replica from each of four. Those four then lost every tie, and their
companions did the work of three between two. A search waits for its busiest node, so that node sets the cluster's rate.

Only a queue of 10 ms turned work away, which is to say that the cluster was even only once it was overloaded.

## The options

A model, not a cluster: covers are chosen for 2,000 searches of equal weight, over nodes that are 80% busy on the whole and
whose loads are known. It leaves out the rule about queues. Each cell has the busiest node's work over the mean, and then how many
nodes a search asks. The first row and column are the design at commit e516b4e.

| 60 shards on 40 nodes | in threes | overlapping round the ring | at random |
|---|---|---|---|
| the node with most, again and again | **1.72**; 14.0 | 1.58; 17.3 | 2.77; 17.8 |
| the same, with loads as prices | 1.14; 14.0 | 1.06; 16.1 | 1.09; 18.2 |
| shard by shard, without prices | 1.58; 14.0 | 1.22; 14.0 | 2.48; 17.9 |
| shard by shard, with prices | 1.14; 14.0 | **1.05; 14.0** | 1.06; 18.3 |

Threes cannot do better than 1.11, since some have five shards and some four. They are worse still when a node is lost:
its two companions take all its work. On the ring the shards overlap, so work can be passed along, and with a node down the
busiest had 1.32. We had tried the ring before, and [dropped it](placement.md) because it asked 16 nodes. That was the
fault of the cover: taken in the order of the shards, it asks 14.

Threes are kept where the shards divide evenly among them, because a node's Raft messages then go to two peers and not four.
We did not measure what that saves.

## Prices made queries wander

A node keeps counts and matches for the queries that it has seen. If a query always goes to the same third of the replicas,
the caches hold three times as many queries, so the cover's ties are broken by a hash of the query. But on a ring, to step round
one node shifts the whole of the rest of the cover.

These are from the product's own code, in the test `spread` of `node/search/cover.rs`: 40 nodes, 6,000 searches a second, and one
search in twenty thirty times as heavy as the rest. *Loyal* is how often a shard goes to the same replica when a query comes again.

| | busiest | with a node down | loyal |
|---|---|---|---|
| no prices | 1.26 | 2.07 | 100% |
| loads over half a second (commit 6addbde) | 1.04 | 1.33 | 58% |
| loads over two seconds | 1.05 | 1.33 | 76% |
| **and a discount for the query's usual nodes** | 1.06 | 1.32 | 90% |

With five nodes the busiest has 1.03, so by this model unevenness costs 40 nodes 3% against five. Clusters that grew to 40 by
moves have 1.08 to 1.12, and ask up to 16.5 nodes.

## What is not known

On one machine the nodes are never busy enough for prices to matter, so `bench/run wide` cannot confirm any of this. A load is
time on the searches' cores, so a node that is slowed by merges should look busy and be spared. That too is unmeasured.
