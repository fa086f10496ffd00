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

## Avoiding queues made the cluster unstable

At full size p99 passed 100 ms while the mean machine was a third idle, and a run of seven neighbours had long queues. We blamed slow machines and the ring.
The model above had no queues, so we wrote a throw-away event simulator that has them. It has 40 nodes of 6 cores, roots that learn of loads only from replies,
searches of log-normal weight, and a cache: a repeated query costs four times as much on a node that has not lately had it with the same shards.

It showed the same fault **with identical machines**. The cause was the rule that left out any replica whose queue was 10 ms longer than another's. One node was left out,
the rest of the cover shifted, and the diverted searches missed the cache. That made queues on the neighbours, which were left out in their turn. A heavy search that
was hedged had the same effect, since its node was then recorded as slow.

Each cell has the highest rate with a p99 under 60 ms, in searches per second, and how busy the cores then were. The mean speed is the same in each column.

| in the simulator | identical machines | speeds spread by 30% | seven neighbours 1.8 times as slow |
|---|---|---|---|
| leave out any queue of 10 ms, and price whole covers (`37df13c`) | 5,500; 58% | 4,700; 54% | under 4,000 |
| the same, with 100 ms | 8,300; 85% | 7,400; 77% | 4,300; 51% |
| price whole covers, and then move single shards | 9,600; 98% | 8,700; 91% | 5,500; 63% |
| **keep the usual cover, and move single shards** | 9,900; 99% | 9,000; 93% | 5,700; 65% |
| the same, with four times the weight on queues | 8,500; 87% | 7,300; 78% | 4,500; 54% |
| like the fourth, with each shard's third copy five places further round the ring | 9,600; 97% | 8,600; 91% | 7,400; 83% |

So a cover now depends on the query alone, and is then corrected shard by shard (`node/search/selection.rs`). A node that is busy or down changes only its own shards.
Each query has its own threshold for moving, so the same few queries always move, and they warm the caches where they go. In the test `spread`, 97% of shards now go where
they went before, against 90%. The price is in leaf requests: 14.6 per search in place of 14, and 17 or more when speeds differ. Clusters that grew by moves are less even than before
at 80% load, with 1.14 to 1.2 times the mean on the busiest node.

Placement stays as it was. A scattered third copy helps only against a long run of slow neighbours, and the ring's order has nothing to do with the machines' speeds.
It would also give each node more Raft peers, and so more packets.

**These gains are the simulator's, and 40 real nodes have not confirmed them.** A ring of ten is too short for the fault to show clearly. There, near saturation, all ten nodes' queues rose and fell together,
within a factor of two or three in nearly every quarter of a second. More weight on queues, or lower thresholds, took the cache's hit rate from 77 to 79% down to 72%.
