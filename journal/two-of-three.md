# When two of three members fail

**The problem.** With one member down, a restart of a second stopped their groups until an operator ran `vouch`: five
nodes went from 2,700 commits a second to 17. On forty machines, that is any rolling restart during a hardware failure.
[The rejoin rule](rejoin-rule.md) is right to wait. The survivor A cannot know that B and C were not committing without it a
moment ago, and B may have come back with a disk from before that. A second case is two lost disks. Raft then recovers
on the survivor's log, but under load that log lacks the last acknowledged batches, and the index had to be rebuilt.

## One down, and another restarts

Only the last option was built. The others were rejected on paper.

1. **The map fences the old group, and forms a new one** around a replica that has all that the database was told is
   durable. This also covers two failures at the same instant. But with three nodes the map is stuck for the same reason,
   and it does nothing for the stores. The absent member may also have applied entries that the database never heard of, so it
   would need a second protocol to discard its log.
2. **A process that stops gracefully leaves a nonce with its peers.** Snapdex has no graceful stop, and this would not help after a crash.
3. **Remove the absent member from the group**, as Kafka shrinks its in-sync set. This looked free, because changes of membership are
   model-checked already. It is not safe. Going from {A, B} back to three voters, B and C can commit the change without A. If
   B then loses its disk, it asks only A, which still believes in a group of two. It would need joint consensus. `vouch` would also
   have had to force a membership, and the absent member would have lost its place in the log.
4. **Pledges.** Chosen. While C is down, B gives A its word that it takes part in Raft with A only, and says where its term and log stand. A
   can then answer for B alone. To Raft, a pledge is only a cut link. The rejoin rule gains one function of five lines, and it works alike for
   shards, stores and the map. Nothing is written to disk. The argument is in `crates/cluster/consensus/src/member/pairing.rs`.

**What it costs.** If B and C may go on without A, then A and a forgetful B may not go on without C. Without a fourth party no
protocol can allow both, since A sees the same in either case. So once the pledges are given, a failure of A *followed* by the return of C leaves the group
waiting, where it used to go on. That is no loss if C's process had died, since a restarted C needs A anyway. So members pair up at once when
connections are refused, and only after 10 s when C is merely silent. A restarted C is not answered until the pledges are
released, and health is not green until then.

Two failures within about a second, or a restart of both survivors together, still need the third member or `vouch`.

### The model

The rule was added to [the model](model-check.md) and checked before the messages were written. Any member may pledge itself to any other at any
time, whether or not the third is down, so safety does not rest on the failure detector. No history breaks a promise.

| terms | pledges | clean restarts | losses | changes | states |
|---|---|---|---|---|---|
| 2 | 2 | 0 | 1 | 0 | 1,452,974 * |
| 3, after a restart under a pledge | 1 | 1 | 1 | 0 | 794,572 * |
| 3 | 1 | 0 | 1 | 0 | 9,740,201 |
| 2 | 2 | 1 | 1 | 0 | 26,249,984 |
| 3 | 1 | 0 | 2, in turn | 0 | 29,626,784 |
| 3 | 2 | 0 | 1 | 0 | 45,810,602 |
| 2, with a spare | 1 | 0 | 1 | 2 | 51,917,336 |
| 2, with a learner | 1 | 0 | 1 | 1 | 11,032,967 |
| 2, with a learner and a pledged leader | 1 | 0 | 1 | 2 | 49,791,088 |
| 3, with a learner and a pledged leader | 1 | 0 | 1 | 1 | 211,559,163 |

Those marked * run with the tests. The row with a spare is from before pledges were allowed beside a learner. Without any one of three guards the checker loses a committed entry in 8 or 9 steps: a member keeps its
pledge; a later boot inherits it; and the pledge's own term and log count. The model gives and releases a pledge in one step. Late and repeated
messages are left to the seeded simulation in `crates/cluster/consensus`, in which the failure detector now often lies. 6,000 seeds pass with three
members, and 6,000 with three that move. A fourth guard, that a change of membership ends a pledge, is needed by the argument, but the search for a
history that needs it ran out of memory.

### Wrong guesses

- *"A group that has a learner can do without pledges."* Five minutes after a hardware failure the replacement is a learner, for as long as its copy
  takes, which is just when a rolling restart would meet it. A pledged leader now goes on sending its log to learners.
- *"The seeded simulation will notice a broken pledge."* We broke the code by hand in five ways, and 300 seeds lost no entry by any. It now checks the invariant itself at every step:

| what was broken | failing seeds of 600 | a scripted test fails |
|---|---|---|
| a new boot inherits the pledge | 23 | yes |
| a withdrawn pledge is forgotten | 63 | yes |
| a release names its pledge | 1 | no |
| a pledged member ignores the third | none | yes |
| the pledge's own term and log count | none | yes |

## Two lost disks

1. **Rebuild the shard from the table.** It is general, but both databases would need to scan a table for one shard in the
   background, and old pins would be lost. It was not built, so a shard that has lost two nodes for good still needs `snapdex rebuild`.
2. **The database is a fourth copy for a moment.** Chosen. The link keeps each acknowledged batch until every replica reports that it has it, within the size of the
   stream's window. When a shard answers that it has less than it once confirmed, the link sends those batches again. A stream's
   numbers fix its contents, so this is the same as any other retry.

An idle stream would never have noticed, and searches would have waited for ever. So the link compares the leader's report with what was
durable a second ago, and sends an empty batch if it falls short. That also finds a shard that has lost too much, which now makes health red.
