# After a restart, two nodes of three wait for a dead standby

Harm: hang
State: open
Found by: an independent tester of the known issues (a model)

**How it showed.** A standby and one node were dead, and another node restarted. No search or indexed commit succeeded until `snapdex vouch`. An only node that restarts waits for a dead standby too.

**Cause.** The restarted node's disk may be from before a grant to that standby, of which only the standby and the third node would know.

**Fix.** None. Without the wait, the model of epochs finds a deposed primary that is followed (`each_safeguard_of_a_restarted_voter_is_needed`). [The other rules](../what-no-rule-can-notice.md) were weighed on paper only.

**Test.** `a_dead_standby_keeps_two_nodes_of_three_from_going_on` in `tests/known-issues` is expected to fail.
