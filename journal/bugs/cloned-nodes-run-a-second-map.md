# Cloned nodes that name the original database run a second map

Harm: hang; with a failover, wrong answers from the clones
State: fixed
Found by: an independent tester of the epochs

The script `cloned_nodes_that_name_the_original_database_run_a_second_map` showed it.

Every node's folder is copied and started at another address, as for a staging cluster, but `--stores` still names the original database. A folder that has moved takes the id of
the members on its command line, so the clones take the original's id. They have a majority among themselves, and go on with their own copy of the map.

Nothing happens while the original nodes run. But a node may change its address, so the database has learnt the clones' addresses as other places to look. When an original node restarts:

- The database and the other nodes reach its clone in its place, within 50 ms.
- The database takes the clones' map, and is granted an epoch there.
- The original nodes refuse searches, and the index is rebuilt. They recover within a second once the clones have stopped.

`86db9f1a` has the same outage. With epochs there is one more effect. If a standby is promoted while the old primary reaches only the clones, each map has a holder. The old primary then
goes on committing to indexed tables, and the clones answer fresh searches from it. The original nodes gave no wrong answer in any run.

To the rule, this is a move of all the nodes whose old machines have come back. A fix that has not been tried: the database refuses a node at a new address while one of that name answers at the recorded one,
as the map does for a store. That would not cover clones that start while the originals are down.

**Fixed in part.** A node at a new address now takes no id while a node of its name and id answers at its former one (`a_copy_of_a_node_does_not_join_while_its_original_runs`).
The refusal lasts until the copy restarts. At first it did not, and each clone joined as soon as its original was restarted.
The script now starts the clones while the originals are down.

**Admission.** A node at a new address now takes its old id only if another node of that cluster runs, or after `snapdex admit` (`copies_of_all_the_nodes_wait_for_an_operator`).
We considered requiring a majority at the recorded addresses. Clones could then still come in one at a time, so it would refuse more moves and prevent no more.

Containers get new addresses at each start, and were promised that this needs no command. So a node admits itself if its folder is not a copy, by its birth time, and its map has no standby
(`nodes_that_have_all_moved_wait_for_an_operator_if_a_standby_is_enrolled`).

**What is left.** Snapshots of disks keep birth times. Those of a cluster without standbys still run a second map, which causes the outage, and can give stale answers if a standby is enrolled later. The script now makes such clones.
A clone that is given `--join` is also admitted by an original of another name, as a node that has moved is.

**Attempt at the rest.** With the exception in `node/map/admission.rs` removed, the script passed. But `nodes_that_move_together_find_each_other` failed, and so did the script `nodes_at_new_addresses_never_meet`: nothing committed after all the nodes had moved. The last release lets them come back at any addresses with no command, so it was undone.

No rule can keep that and refuse the clones. While the originals are down, the clones and the database have just the disks and messages that they would have had if the nodes had moved. So a fix exists only at the price of `snapdex admit` after every such move. We ask that price where a standby is enrolled, since a second map could then follow another server.

**Fix.** We now ask that price everywhere: no node admits itself. Both shipped container setups use host names, so they do not pay it, and neither does a node that moves while another runs.

**Test.** `addresses::nodes::nodes_that_move_together_find_each_other_once_they_are_admitted`.
