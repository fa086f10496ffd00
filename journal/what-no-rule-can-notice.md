# What no rule can notice

Two scripts showed a lost commit or a stale answer, and were kept as known issues. They are now deleted, because no program can pass them.
The argument is the same for both. A process acts only on its disk and on the messages that it gets. If a harmful run gives every running process the same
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
