# Which replica to move, and where

## The problem

Three wishes pull apart. Copies should be even. A change should copy little, since a shard may be many
gigabytes. And few nodes should cover an index between them, since a search pays for each node that it
asks: at 40 nodes and 60 shards of three copies, the ideal is a third of them, 13 or 14.

A ring gives the first and the last for a new index. But to deal the ring again after each change moves
nearly everything, and to move only what must move scatters the shards.

## What was tried

All in the model of `node/placement/tests.rs`, which runs the real planner: 60 shards x 3, grown to 40
nodes. *Copied* is replicas made on the way. *Cover* is how many nodes a greedy coordinator asks, as a mean
over the 40. The figures do not depend on the machine.

| grown | deal again: copied | planner: copied | cover, ties at random | cover, first tie | cover, ties by company |
|---|---|---|---|---|---|
| from 3, one at a time | 2,140 | 426 | 18.1 | 19.1 | **14.2** |
| from 10, by tens | 407 | 191 | 17.9 | 17.5 | **15.9** |
| from 20, at once | 173 | 80 | 18.1 | 16.4 | **15.0** |
| from 3, at once | 168 | 165 | 17.9 | **15.6** | 16.6 |
| made on 40 | 0 | 0 | **13.1** | **13.1** | 14.0 |

The planner always moves from the fullest node to the emptiest, so the three ways of breaking ties copy
the same amount, to within one replica. They differ by one line in `Planner::best`. *Company* prefers the move that brings a
replica to the node which shares most with its other holders. It is not best everywhere, but its worst case
is the best, and it holds: after five nodes were lost and replaced, one by one, its covers were 14.0 to 15.9,
against 13.1 to 18.4 at random.

Three fixed tiers, each with one copy of every shard, would make the cover exact. They were not built:
with four nodes the tiers have 2, 1 and 1, so the fourth node would relieve only one other.

## Wrong guesses

- **That the ring was the best start.** When the number of nodes is not a multiple of the copies, the
  threes slip by one at each lap. On 40 nodes the greedy cover was then 16.0, worse than a cluster that had
  grown there one node at a time. A generation is now dealt to 39, and the planner gives the fortieth its share.
  That was wrong in its turn: see [keeping the nodes equally busy](even-covers.md).
- **That a drain would copy just what the node held.** The property test found five nodes and 18 shards. The
  node's two companions already hold all its shards, so they can take none, and get their part by a second
  move. That is the price of keeping company; the test allows half as much again.

## A move's stages

Raft needs only the members to aim for. But a member that has the log may not yet have applied it or the feed,
and one that has been removed goes stale while coordinators still ask it. So searches are switched between
the adding and the removing, once the newcomer has reached where its peers were a round before.

Measured on real processes: a million listings in six shards, 500 updates a second, three clients searching,
copies limited to 5 MiB/s. It was a development build on a machine with a load of 65 on 32 cores, so only the
comparison within the run means anything.

| | took | searches | failed | slowest search | slowest commit |
|---|---|---|---|---|---|
| before | 10 s | 2,103 | 0 | 36 ms | 344 ms |
| a fourth node joins | 22.7 s | 7,272 | 0 | 28 ms | 102 ms |
| a node is drained | 18.5 s | 7,556 | 0 | 14 ms | 29 ms |

On the same machine, with 60 nearly empty shards and three zones, `dev` grew from 20 nodes to 40 and was
green in 3.7 s. Five nodes of one zone, two of them keepers of the map, were then killed at once; with 3 s
allowed for their return, the cluster was green 5.7 s later, and every shard was still in three zones.

## Every replica was copied twice

In the first such run the newcomer took 34.1 s, and wrote 176 MiB to hold 81. A new replica lacks both the
log and the feed, and each lack fetched a checkpoint of its own, side by side. An emptied disk had always paid
the same, unnoticed until copying had a limit. A group's copies now take turns, and the first calls off the
second: 22.7 s, and 115 MiB written to hold 84, with its log and its own checkpoints.
`a_new_replica_is_copied_only_once` fails without that.

That fix was incomplete. The second copy began as soon as the first had *arrived*, and was called off only once
the first had been *installed*. The waste was the copy rate times the time of the installation, so it showed only on a
very busy machine, where the test wrote 6.3 MB to hold 4.1. Our first guess, that the leader had also sent its uncut log,
was not needed to explain it: delaying each installation by 1.5 s made the test write 8.1 MB. The replica's own copy now
keeps the turn until it has been installed, and the test passes with that delay. An import still gives up the turn when it
arrives. It may wait in a queue that the replica does not read while it waits for its own copy, so keeping the turn could deadlock.
