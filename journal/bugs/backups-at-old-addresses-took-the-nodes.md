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

These cases remain:

- The backups start while the nodes are down, or cannot be reached for 3 s. Nobody then tells them of the live stores, and both databases run. A node answers from the backups if it still has their addresses, or learns them:
  from a member that has, because it has been emptied since it was given the new ones, or because the backups had moved before.
  Only a new id for every move would keep the two apart, and then no store could move without every member being told.
- The backups start while the live stores are down. To a node that has their addresses, that is a restore. The live stores then refuse to start and say why, and their folders are unchanged.

**Test.** `addresses::backups_do_not_start_at_the_old_addresses_of_stores_that_run_elsewhere`, and the unit test of `store_addresses.rs`.
The first remaining case is shown by `tests/known-issues/histories/backups_at_old_addresses_start_while_the_nodes_are_down.py`, which is expected to fail.

**Cost.** A store of several starts one round trip later. That is 0.1 s if most nodes are down, and 3 s if most are paused or cut off. There is a new request, and `store-addresses` has a new format, so an older one is ignored once.
An emptied store that returns to an address which it had left is found only by members that are given that address, or hear of it from one that noticed the move.
