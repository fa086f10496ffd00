# A survivor that restarted while a dead node was being replaced stopped commits for good

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One node was dead, its replicas were being recreated, and a survivor restarted with its disk intact, just after every replica had shown
`holds_promise`. Some shard then waited for the dead node until an operator vouched (`a_restart_while_a_dead_node_is_replaced`).

**Cause.** Every change of membership ended the pairing promises, and a replacement went through four voters, of which one was the dead member. A member that
restarted in between had to hear from it.

**Fix.** A promise now ends only when a voter is added or a partner removed. A bare majority removes its silent voters before it promotes a learner, so the group goes from
{A, B, C} through {A, B} to {A, B, D}. The promises last until C is no longer asked. A silent voter that is still wanted is added again when it answers, and health is
not green before that.

[An earlier attempt](../two-of-three.md) had rejected going through two voters. The model showed what it takes: a leader could commit an entry on the acknowledgement of a
voter that did not yet have its promotion, and the rejoin rule does not look in such a member's log. A new voter's acknowledgements now count only from that entry on. With this,
one of two voters may lose its disk.

**Test.** `a_survivor_may_restart_at_any_moment_of_a_move` and `a_new_voter_helps_to_commit_nothing_until_it_has_its_promotion` in the consensus simulation. The model has the safeguards
`PromotionFirst` and `EndingPromise`, and a history that breaks without each. `check-promises` now kills a second node during a move.

**Cost.** For two round trips the group has two voters, and needs both, as it did anyway. A member that was silent for 10 s during a move may be removed and added again.
