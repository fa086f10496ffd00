# After a restart, two nodes of three wait for a dead standby

Harm: hang
State: open, with no safe fix
Found by: an independent tester of the known issues (a model)

**How it showed.** A standby and one node were dead, and another node restarted. No search or indexed commit succeeded until `snapdex vouch`. An only node that restarts waits for a dead standby too.

**Cause.** The restarted node's disk may be from before a grant to that standby, of which only the standby and the third node would know.

**Attempt.** The holder had a standby marked as absent after 1 s of silence while a voter was down, instead of after `--replace-after`. That is safe, since no node waits for an absent standby, and the model lets one become absent at any time. But an absent standby takes over only once the holder or every voter has heard of its return. Each of these was run once:

| with node-3 dead | today | the attempt |
|---|---|---|
| The standby dies, and node-2 restarts 4 s later. | waits for an operator | goes on |
| The standby is down for 5 s, the primary dies, and the standby is started and promoted. | takes over | had not after 40 s |

It was undone. A failover with most voters up must need no operator, even just after the standby's restart.

**Why no rule gives both.** Take the state in which node-3 and the standby have been silent for a while. Suppose that they return, and that the standby takes over with node-2 and node-3 while the primary and node-1 are cut off. Then those two that returned fall silent again, and node-2 restarts with a snapshot of its disk from before the grant. The primary, node-1 and node-2 now have just the disks and messages that they have in the script. If they go on, a deposed primary commits, after one old disk. The model finds such a run when the wait is removed (`each_safeguard_of_a_restarted_voter_is_needed`).

So from any such state a rule must refuse either that takeover or that restart. `--replace-after` is the time at which we change from one to the other. And if the standby, node-3 and node-2 go down in the same instant, nobody could have recorded a change.

**Test.** `a_dead_standby_keeps_two_nodes_of_three_from_going_on` in `tests/known-issues` is expected to fail.
