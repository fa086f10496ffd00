# A restart with a new list of nodes needs an operator

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After every entry of `snapdex.nodes` was replaced, PostgreSQL started before the nodes. Searches and indexed writes were refused until `snapdex adopt`.

**Cause.** `Location::has_moved_from` drops the cluster's id if no address of the last start is listed, and `should_found` lets an only store draw a new one while no node answers.

**Fix.** A list that names any node of the saved map is no move.

**Test.** `a_server_that_starts_first_with_a_new_list_of_nodes_stays_in_its_cluster`.
