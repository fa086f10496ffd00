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

That left a node which could not reach the live stores, or had not heard of the moves, answering from the backups. To such a node they looked like a restore.

**Second fix.** A restore at addresses that the stores have left now [waits for an operator](../../docs/epochs.md#moving-the-database). A store that moves records which addresses it has left, and
[every member saves that record](../histories-before-epochs.md#the-clusters-id). The two ends of a new connection merge their records before it is used, if either is a store, and a node first asks the other nodes.
So a node that knows of the moves, or reaches one that does, takes no snapshot from the backups. They cannot commit through it or change its map either, so the index and the live stores' commits are untouched. They end, and write `superseded`.

The record counts how often a store has left each address and come back, so a store may move back, and a restore at the present addresses needs no step, with [one exception](backups-from-before-a-move-back-do-not-start.md).
A single counter of moves was rejected, since backups that had moved more often would have unseated the live stores.

These cases remain:

- No member that the node reaches knows of the moves: the live stores are silent, and so is every node that has saved them. (A node that has just been given new addresses for all the stores is silent until it has reached those.) Every disk and message that the node can see is then just as it would be had the stores been stopped
  at the time of the backups and never moved, and started again now. That is an ordinary restart, which must be served. Waiting for a majority of the nodes would not help, since stores may move while the nodes are down.
  The node stops using the backups when it first hears from a member that knows. Until then they may commit through it, and an index that has followed them is rebuilt.
- A move was not recorded, because an earlier release made it, or because the store did not meet a majority of unmoved stores before it next restarted. Backups that are started elsewhere look the same, and must not unseat the live stores. Only the first fix applies then.
- Stores at the old addresses take a new id and have no record themselves, as when they are empty and create an index, or when all the nodes have moved too. A node that is still configured with those addresses takes that for an operator's choice.

**Test.** In `tests/suite/addresses.rs`: `backups_do_not_start_at_the_old_addresses_of_stores_that_run_elsewhere`, `a_node_uses_no_store_while_backups_run_beside_the_live_ones`, `a_node_does_not_answer_from_backups_while_the_live_stores_are_silent`,
the two for a node that was down or emptied, and those for both kinds of restore and for moving back. The unit tests of `store_addresses.rs` and `identity/moves.rs`.
The remaining cases are shown by three scripts in `tests/known-issues/histories`, which are expected to fail: `backups_at_old_addresses_meet_nobody_who_knows_of_the_moves.py`,
`backups_at_old_addresses_follow_moves_that_were_not_recorded.py` and `a_new_database_at_old_addresses_takes_the_nodes.py`.

**Cost.** A store of several starts one round trip later. That is 0.1 s if most nodes are down, and 3 s if most are paused or cut off. There are two new requests, and `store-addresses` has a new format, so an older one is ignored once.
A node that knows several addresses for a store opens a connection to each twice a second. If one of them is silent, each new connection to a store is used up to 2 s later.
While both databases run after a move that was not recorded, the backups may go on committing to indexed tables through a node, and the live stores' commits then wait.
One stray store that runs twice then stops searches, although it could form no database. Giving the node the stores' present addresses ends the probing.
An emptied store that returns to an address which it had left is found only by members that are given that address, or hear of it from one that noticed the move.

The second fix raises the peer protocol's version, and adds a request and the file `store-moves`. With several stores, each new connection to or from one costs a second handshake. A node uses it up to 0.1 s later
while another node is down, and up to 1 s later while most are silent. At first it also let [newcomers unseat the live stores](newcomers-unseated-the-live-stores.md).

**Later.** The code above is gone, and so are the last two scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). The tests are in `tests/suite/addresses/strays.rs`. The first remaining case [cannot be noticed](../what-no-rule-can-notice.md).
