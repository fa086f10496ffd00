# What no rule can notice

Each of these cases has a script in `tests/known-issues`, which is expected to fail.
The argument is the same for all. A process acts only on its disk and on the messages that it gets. If a harmful run gives every running process the same
disks and messages as a harmless run that must be served, then a rule that refuses the first refuses the second too.

**Every disk with a trace of a commit goes back.** The nodes and one store are down. The other two stores commit, and are then rolled back by snapshots of their file systems, which keep birth times.

| | the harmful run | a harmless run |
|---|---|---|
| the two stores | their bytes from before the commit | the same: they were stopped at the time of the snapshots |
| the third store and the nodes | were down, so have no trace | the same |

The harmless run is an ordinary restart. The only cure is a trace on one more disk before each acknowledgement, such as a floor in the map. Tables without an index would then stop whenever most nodes do,
and the same argument would apply again to that larger set of disks. The floor narrows the window to about 100 ms while the map is up, and a node's bookmark to 0.5 s while it is not.

**The only voter and its witnesses go back together.** The stores have moved one at a time. Their backups are started at the old addresses, the only node gets its folder from the same time, and the live stores are silent.

| | the harmful run | a harmless run |
|---|---|---|
| the node's map | has the old addresses, and a floor that the backups contain | the same: nothing has moved |
| the stores at those addresses | copies, whose maps agree with the node's | the same: the whole cluster has been restored, or carried to other disks |
| the live stores | silent | do not exist |

The node could ask for a command whenever every store is a copy. That would not help against snapshots, which are not seen to be copies. With three voters this takes old disks on two of them,
since the map that a majority holds wins: see `a_node_that_was_down_during_the_moves_does_not_answer_from_backups`.

**Clones of the nodes run beside their originals.** Every node is copied, and the copies start at other addresses while the originals are down, with the same database in `--stores`. The originals then start again.
The network is split, with the clones and the primary on one side, and the originals and the standby on the other. The standby is promoted, and the clones go on answering from the old primary.
Here there are two harmless runs, one for each side:

| | the harmful run | a harmless run |
|---|---|---|
| the clones and the primary | nothing answers at the old addresses, nor at the standby's | the same: all the nodes have moved, while a standby is down |
| the originals and the standby | restart with their own disks, and the primary is silent | the same: a power cut that the primary did not survive, and then a failover |

A rule must refuse one of the two. We first took both for runs that must be served, but the first can wait for a command, and [now does](bugs/cloned-nodes-run-a-second-map.md).

**Every voter goes back, the successor is silent, and the old server has heard nothing.** The voters may be an only one, or a removed one beside one old disk.

| | the harmful run | a harmless run |
|---|---|---|
| the voters that run | their disks from before the replacement | the same: they were stopped at that time |
| the old server | was down while it was replaced | the same: it was down |
| the successor | silent | does not exist, or is a standby that has died |

The harmless run is a restart of everything. To refuse it, every restart of a lone node would need an operator, who has only the same disks to go by. After a failover the successor is at least named, so voters could wait for it. One dead standby would then stop all writes after each power cut. So only folders that are seen to be copies [wait for it](bugs/whole-map-went-back.md).

**Two nodes of three wait for a dead standby.** Here we refuse the harmless run, for up to `--replace-after` after the standby's death, or until `vouch` if the map lost its leader before then.

| | the harmful run | the harmless run |
|---|---|---|
| the primary and one node | were cut off, while the other two nodes granted the standby an epoch | the same, with no grant |
| the restarted node | has a disk from before that grant | has its own disk |
| the standby and the third node | silent | dead |

Going on is safe only if the grant could not have been made without the node that stayed up, or without the old primary. To require either always would end failover with a node down.

The script has one more fact: the restarted node had given the other a [pairing promise](two-of-three.md). That proves nothing today, for two reasons. A voter of the map breaks its promise to a silent partner once the third is back, and a voter that restarts can rejoin through the witnesses without learning of its promise. `a_promise_to_a_silent_partner_is_broken_and_that_partner_cannot_answer_alone` is the harmful run.
Promises that always bound would pass this script safely. But the map would then lose both of those ways, and would wait for an operator whenever one node failed to come back from a power cut, even without a standby. That outage takes one dead process, and this one takes two.

To have the standby marked as absent sooner passes the script too, but [stops a failover instead](bugs/dead-standby-holds-up-two-nodes.md). That page shows why every rule must refuse one of the two.
