# A node that had joined followed one recycled seed address to a copy, and did not follow all its seeds after a failover

Harm: wrong answer
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** In two ways, with either database. Each time a node that was started with `--join` and three seeds counted 100 rows, of which 40 had been deleted.

1. One seed was removed, and its address passed to a node of a staging copy. When the live database restarted, the joined node went over to the copy.
2. After a failover all three seeds were given the new address, and the old primary came back. The joined node stayed with the old one, even if it was started afterwards.

**Cause.** Any one seed that belonged to a calling database was enough to add that database's addresses, whatever the other seeds said. And nothing ever made the node give up a store that still answered.

**Fix.** The node asks all its seeds every second, and [one rule](../histories-before-epochs.md#a-node-that-has-joined) says whether it stays, follows or refuses to answer. No connection to a store is used before that,
or kept against it. A plain majority would not do: with one founding node and several that have joined, each of those would wait for the others. So a seed that has joined has no vote for staying, and its own seeds are asked instead.

An independent tester of that fix found that it had made four things worse. A copy at the former address of a seed that had moved took the node at once, or made it refuse searches even after the copy had stopped.
Seeds that had been removed counted as silent for ever, so the node could not follow a switchover. And a seed that came back with a disk from before a failover took the node back to the old database.
So a seed is now a member, not an address: it is asked where it is now, and has no vote once it is removed. A seed that is behind has none either, unless its database runs and the node's own does not.

A tester of the second fix found three more regressions. A node that had been down while its seed moved followed a copy at the former address. A seed with a disk from two moves ago took it back to the first database.
And a store that was a seed at both its old and its new address counted as silent and as having left, so the node refused searches after a switchover.
So the seeds no longer take a node from a running database while any founding node is still with it, and a store has one vote.
At first that went for nodes too, and another tester showed that a copy's node could then cancel its silent namesake, and take the node. That was put right.

That tester also showed that a cut of 8 s from the other founding nodes, or a pause of the store, still let a copy of an only seed take the node, since nobody objected during that round of questions.
So silence is no longer consent. Unless a second seed or founding node has made the same move, the node follows only if no founding node stays, and if all the nodes answer, or most of them while its database is down.

A later tester showed three more wrong answers, each after a restart of a few seconds.

- Nodes with `--join primary,standby` went back to the old primary while the new one restarted. After the last fix that also took an outage of the founding node.
  So a seed that has gone back, to a database or to a store's address that was left, now confirms nothing. If no other seed or founding node has left, all the nodes must answer.
- A node that had joined through three stores, which had since moved, went over to a copy at their old addresses. The rule above covers its seeds, but the node still tried those addresses, and the copy's call took it whatever the seeds said.
  So a node that knows of such moves heeds that call only once it may follow its seeds there. It still takes an id that the stores and most of the other nodes have.
- A node that was refusing went back to the old database when the seed that had left was killed. So if the silent seeds could outvote those that stay, a refusal now ends only when more founding nodes stay than have left, and most of the nodes answer.
  Keeping the seed's last vote would be simpler, but a copy that had run briefly at its address would then stop the node for good.

An independent tester of those fixes found that they had made two things worse.

- After a failback, nodes with `--join primary,standby` waited for the founding node, and went back to the failed primary when that rebooted. They counted deleted rows. With the founding node dead they never followed.
  The first address still stood for the store at the second, so its own reply was thrown away, or taken for a seed that had gone back. Now it votes like any standby if its id succeeds the node's, and a refusal outlasts its restart.
  That holds only if the store's present address is a seed too, and if the stores did not leave one at a time, so a copy where the stores were is ignored as before.
- After the stores had moved one at a time, nodes whose seeds were dead or removed ignored the call of a restored database, and nothing committed. Now a node heeds a database that it finds at the stores' present addresses.

The next tester showed that the first of those let an abandoned database pass for a new primary. A failover was undone, the nodes restarted, and they went back to it while the live one restarted with the founding node down.
Only a node's memory said that it had left that very id. Now `known-seeds` does, until `--join` is changed, and a seed with that id confirms no move.
At first such a seed also lost its vote. A further tester showed that the node then stayed with the wrong database if the failover was done again. So the saved id now only makes a node refuse where it would have followed.
That has a price, which the last tester showed: a restart forgets a refusal, and the node may then answer from the abandoned database. It takes more faults than the case that the saved id cures, so that was kept.

**Test.** `addresses::one_recycled_seed_address_does_not_take_a_joined_node_to_a_copy`, `a_joined_node_follows_its_seeds_although_the_old_database_runs` and `a_joined_node_refuses_searches_while_its_seeds_disagree`.
For the second fix, `a_seed_that_has_moved_is_asked_at_its_new_address`, `a_seed_that_was_removed_does_not_keep_a_joined_node_from_following` and `a_seed_that_missed_a_move_does_not_take_a_joined_node_back`.
For the third, `an_only_seed_does_not_take_a_joined_node_from_the_database_of_the_other_nodes` and `a_store_that_is_a_seed_at_its_old_and_its_new_address_has_one_vote`, and the unit test `a_namesake_at_another_address_answers_for_a_silent_store_but_not_for_a_silent_node`.
For the fourth, `a_copy_of_an_only_seed_does_not_take_a_joined_node_that_reaches_no_other_node`, and the unit test `a_node_follows_a_lone_seed_only_if_enough_nodes_answer_and_no_founding_node_stays`.
For the three after a restart, `a_copy_where_the_stores_were_does_not_take_a_joined_node_while_they_are_down` and `a_joined_node_goes_on_refusing_when_the_seed_that_has_left_falls_silent`, and the unit tests `seeds_that_have_gone_back_are_followed_only_if_the_nodes_bear_them_out` and `a_refusal_does_not_end_because_a_seed_falls_silent`.
For the failback and the restore, `joined_nodes_follow_a_failback_although_the_founding_node_is_dead`, `a_joined_node_does_not_use_the_failed_primary_after_a_failback` and `a_joined_node_whose_seed_is_dead_follows_a_restore_where_the_stores_have_moved`.
For the undone failover, `a_joined_node_saves_the_id_that_it_has_left` checks only the file. The answers were checked with the two testers' scripts.

**Cost.** A node that has joined opens a connection to each seed every second. At its start it uses no store until each seed has answered or failed, which takes up to 3 s if one is paused.
It follows a move only if most of its seeds are up, where one was enough, and it refuses searches while they disagree, or while a founding node has not been told of a move and the old database runs. A member's description of the cluster has two more fields, and a node that has joined keeps one more file, `known-seeds`.
While an only seed is the only founding node to have made a real move, the node also refuses searches if another has not been told, if half of the nodes are down, or if one is down and the old database runs. Its status gives the remedy.
Except in a failback between two of its seeds, a node whose seeds are stores follows them back to an earlier address or database only if a founding node has, or if all the nodes answer. Otherwise an operator must delete its `cluster-id`. And while half of its seeds are silent, a refusal lasts until a founding node and most of the nodes answer, or until it is restarted.
A node with `--join primary,standby` refuses searches while a copy of the live database runs at the other address, now also after a failover. If a failover was undone, and the node has restarted since, the abandoned database counts as such a copy.
If a database that the node has left is the live one again while the founding nodes are dead, the node refuses until its `cluster-id` is deleted.
It waits for a running founding node to be told of a failover or a failback, and if the failed primary comes back before then, it refuses until that is stopped.

**What remains.** The node notices that its seeds have left only when it next asks them, and a restart makes it forget that it was refusing, which `tests/known-issues/histories/a_joined_node_forgets_its_refusal_when_it_restarts.py` shows.
Saving the refusal has not been tried. A restart would then no longer end the refusals that outlast their cause. The node also stops refusing if the seed that had left falls silent while most of the founding nodes have not been told of the move. One that reaches no seed knows no more than a node whose `--stores` was not changed, and answers from the old database if that runs.
So does one whose seeds go back to the database that it has left, while its own still runs, since they look like seeds with old disks.
A copy or an old database that has the names and the addresses of most of the seeds is still followed in these cases, and the node does not come back:

- It has those of the only founding node. The node then gets the same answers as in `a_joined_node_follows_its_seeds_although_the_old_database_runs`, where it must follow, so no rule can tell the two apart.
  `tests/known-issues/histories/a_joined_node_takes_a_copy_of_its_only_seed_for_a_move.py` shows that.
- It has those of two seeds or two founding nodes, and the node's own database or every other founding node is down or out of reach. So it is after a failover in which the rest have died.
- The database and the other founding nodes are all down or out of reach, while most of the nodes, which have joined, still answer. The map does not say which nodes are founding ones, so the silent ones could as well have joined.

A standby's address in `--join` counts as such a seed, even if the database has been there before.

If such a copy stops before it is followed, the node refuses searches until a seed answers or is removed, or until it is restarted. Of these, only that script's case has a test; the others were found by reading the code.

A node with `--join primary,standby` also goes on refusing after a copy has run briefly at the standby's address, if every founding node is dead or was removed. A restart of the node ends that.
`tests/known-issues/recovery/a_joined_node_goes_on_refusing_after_a_drill_without_a_founding_node.py` shows it. This is the price of letting no silence end a refusal. The node gets the same answers
while a promoted standby restarts and the old primary runs, and there it would count deleted rows. That is worse than the stall, so the rule stays.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). A database that has moved as a whole needs `snapdex adopt`. The tests are in `tests/suite/addresses/adoption.rs`.
