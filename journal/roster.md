# A roster that changes, and commands that do not

## The problem

A process's command must start it again for ever, with any folder. But the command names the nodes that there
were when it was written, and every one of them may since have been replaced. Meanwhile the roster is in the
map, whose own group cannot elect a leader until its members have found one another. These choices were
argued, not measured.

## Who may make a first map

1. *The first five nodes in the list, as before,* with the list fixed in the folder. Adding a node to the shared
   file would then stop every other from restarting. And take a cluster that began with one node and has grown.
   Empty that node, as green allows: its list names only itself, so it would make a second map.
2. *A flag for the first start.* A command that still has it is as dangerous, and one that has lost it is not the
   same command.
3. *Ask everybody* (chosen). The stores never change, and each keeps a copy of the roster. A map is made only
   if every store answers, and every node that anybody has heard of says that it has none. The list becomes a
   hint, and the file can simply be edited.

The price is that a new cluster waits for all its members, not just five, and that after *every* node's folder
is lost, each name in the old roster must be started again.

## Which address is right

After a restart a process has an address from its command and another from its copy of the map, and either may
be the stale one. Nothing orders them, so it keeps both, tries them in turn, and the greeting names the member
that was wanted. A node also announces itself directly, or one that had moved could not be found until the map
had a leader, which may need that very node.

The roster's address is tried only for a node that is known to have moved. The promise checker showed why, on
paper: it gives each process its own proxies as its peers' addresses, and a process that fell back on the real
ones would have walked round every partition. A tunnel is the same case.

## Why every node saves the map

A node deletes the replicas that the map does not give it. If it could start with no map and take an old one from
a peer, it would delete a replica that it had been given since. So it opens and deletes only by the copy on its
own disk, which is never older than its replicas.

## Whole maps in the log

The log used to hold edits. With a roster, moves and settings there would have been a dozen kinds, each to be
applied alike everywhere. Now the leader changes a copy and logs all of it. Applying is assignment, and the planner
needs to be deterministic nowhere. The price is the size of an entry, three or four times a move.

## What the checks found

`tests/suite/nodes/shuffle.rs` drains and restores six nodes at random, and in the middle of the moves kills,
pauses, empties, rolls back or removes one. Every commit must succeed, and every search be answered exactly. Its
second test kills every process at once in mid-move, and empties or rolls back one. 165 rounds of the first and
100 of the second found nothing. Neither cuts the network.
