# Backups at the old addresses of moved stores took the nodes from the live ones

Harm: wrong answer
State: partly fixed

**How it showed.** Three stores moved one at a time, and every member was given the new addresses. Backups from before the move were then started at the old addresses, beside the live stores.
When the live stores next restarted, one at a time, all three nodes counted 1 row of 2. With the old folders in place of the backups, as when the old machines are switched on again, every search was refused.

**Cause.** Stores that move one at a time keep the cluster's id, and so do their backups. At the old addresses these had not moved, so they went on as a restored database. They announced themselves to the nodes,
which took them for emptied stores that had moved, and tried those addresses as soon as a connection broke.

**Fix.** Before a store of several opens its log, it asks the nodes which address its name has last announced. If that is another, and a store with its name and its cluster id answers there, it ends with an error.
It saves that in the file `superseded`, since a supervisor would otherwise start it until the live store happened to be down.

A member that is given another address for a store also remembers the former one, and no longer takes an announcement from there for that of an emptied store.

Backups that start while the nodes are down hear nothing of the live stores, so both databases run. Each needs a majority, so at least one store then runs twice. A node saves the addresses that stores have moved to.
Before it uses a new connection to any store, and twice a second afterwards, it asks who is at each. While one store answers as two processes, the node calls no store, and says why in its log and its status, which is red.
Nor does it tell a starting store where its name runs, so a live store that restarts does not give way to its backup. The node goes on once the operator has stopped either set.

The node does not choose, because each rule that we considered picks the wrong side in some history. "The later address wins" fails if a store moved back while the node was down.
"Never go back to an address" stalls a restore at the addresses that the node was given.

These cases remain:

- A node cannot reach the live stores, and can reach the backups. That looks just like a restore after the live stores were lost, so it answers from the backups until the live stores answer again.
- A node has not heard of the moves, because it was down or has been emptied. It may answer from the backups until an announcement reaches it and it has looked again, which should take about a second.
  Only a new id for every move would keep the two databases apart, and then no store could move without every member being told.
- The backups start while the live stores are down. To a node that has their addresses, that is a restore. The live stores then refuse to start and say why, and their folders are unchanged.

**Test.** `addresses::backups_do_not_start_at_the_old_addresses_of_stores_that_run_elsewhere`, `addresses::a_node_uses_no_store_while_backups_run_beside_the_live_ones`, and the unit test of `store_addresses.rs`.
The first remaining case is shown by `tests/known-issues/histories/backups_at_old_addresses_start_while_the_live_stores_are_silent.py`, which is expected to fail.

**Cost.** A store of several starts one round trip later. That is 0.1 s if most nodes are down, and 3 s if most are paused or cut off. There are two new requests, and `store-addresses` has a new format, so an older one is ignored once.
A node that knows several addresses for a store opens a connection to each twice a second. If one of them is silent, each new connection to a store is used up to 2 s later.
While both databases run, the backups may go on committing to indexed tables through a node, and the live stores' commits then wait.
One stray store that runs twice stops searches, although it could form no database. Giving the node the stores' present addresses ends the probing.
An emptied store that returns to an address which it had left is found only by members that are given that address, or hear of it from one that noticed the move.
