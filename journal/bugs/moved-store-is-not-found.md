# The only store at a new address, or an emptied store at a new address, is not found

Harm: hang
State: fixed

**How it showed.** The only store restarted at a new peer address while its nodes ran on, and they never met. One of five stores came back at a new address with an empty folder, and stayed down.
Both worked once every member was given the new address.

**Cause.** An only store that has moved may be a copy, so it takes a new cluster id, and its nodes went on calling the old address. An emptied store cannot know that it has moved, so it did not say so,
and the others prefer the address that they were configured with, which may be a proxy's.

**Fix.** Each member saves the address that each store first announced, and tries any other that it announces later. Trying every announced address would have bypassed the proxies.
So that all have heard it, a store announces itself more often for its first 2 s. A member that never has, such as one that was emptied too, must be given the new address.

For the only store, or all of them at once, no safe fix exists. A clone that starts while its original is down or cut off has the same bytes as a moved original, and gets the same answers from every node.
If the nodes followed it, they would answer without the original's later commits. We tried following only a store that holds the lock on the very folder that it last ran in, which no clone does. That
[gave a wrong answer](stale-folder-took-a-moved-stores-nodes.md) too, and was undone.

So the operator says which it is, by [giving the nodes the address](../../docs/epochs.md#moving-the-database). The store's log has the flag to give them. A node that misses its stores while another database calls it says so
in its log and in the status. A host name that follows the store avoids the question.

**Test.** In `tests/suite/addresses.rs`: `an_emptied_store_at_a_new_address_rejoins`, `the_nodes_follow_the_only_store_when_they_are_given_its_new_address`,
`the_nodes_follow_stores_that_all_move_at_once_when_they_are_given_the_addresses` and `the_nodes_do_not_follow_a_copy_while_its_original_is_down`.
What remains is shown by `an_only_store_on_another_machine_never_meets_its_nodes` in `tests/known-issues`, which is expected to fail.

**Cost.** A small file in each member's folder.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). A database that has moved as a whole needs `snapdex adopt`. The tests are in `tests/suite/addresses/adoption.rs`.
