# The rejoin rule

**The problem.** Any process may come back with its folder intact, empty or rolled back, and a
rolled-back folder looks sound. Raft then loses committed entries: with the rule switched off, 164
of 300 simulated histories of three members fail. The rule and its argument are in
`crates/cluster/consensus/src/member/rejoin.rs`. This is how it got there.

## Options

The first three were rejected on paper, and not built.

1. **Notice the damage**, with a counter or a checksum. Both are rolled back with the rest.
2. **Rejoin as a new member.** That is a change of membership for every restart, which needs a
   working majority, and so cannot bring back a group whose members all restarted.
3. **Catch up first, and only then count**, which was the starting design. The leader would have to
   replicate to a member without counting it, and the library's learners shrink the majority
   instead. And when all restart, the laggards must vote before anyone can help them catch up.
4. **Learn a floor and a bar, then act as if the log reached the bar.** Chosen. An acknowledgement
   says only what is on the disk now, so it is safe once the term is restored. A vote is safe if it
   goes to no log below the bar. One rule then covers one restart, two, and all.

## Wrong guesses

- *"Asking everyone once is enough."* With five members, an early answer can miss an entry that is
  then committed with the suspect's old acknowledgement. Hence two rounds.
- *"A leader confirmed by a majority is enough."* With five, a candidate elsewhere may hold the
  suspect's forgotten vote, and complete its majority later. Hence the recount.
- *"A boot id in each message is enough."* Random ids have no order, so a late message from a dead
  boot looks like one more restart. Hence tickets.
- *"A vote that may not be given can be ignored."* In 3 of 10,000 seeds (one of three members, two
  of five) the group never recovered. In the one that we read, the only member fit to lead stood for
  a term that the others had as their floor, and nobody told it. Pre-votes are now refused aloud,
  and all three pass.
- *"A group of one cannot go wrong."* It led before its term was synced, and could lead again in the
  same term after a crash: 69 of the first 300 seeds.
- The floor was first taken from each peer's latest report, which a delayed one from the first round
  could replace. Reading found that; the simulation had not.

## What the tests can see

Each seed is 40 simulated seconds of loss, delay, duplication, partitions, slow disks, crashes, and
emptied or rolled-back disks on a minority. 20,000 seeds for each size from one to five pass. To see
whether that means anything, we broke the code by hand and ran the usual 300 seeds.

| what was broken | failing seeds with 3, 4, 5 members | a scripted test fails |
|---|---|---|
| the whole rule | 164, 124, 125 | yes |
| the leader forgets a restarted follower's log | 65, 48, 64 | yes |
| no vote below the bar | 14, 0, 2 | yes |
| the bar is lowered by later reports | 1, 0, 1 | no |
| the floor | none | yes |
| no vote in the floor's own term | none | yes |
| the second round | none | yes |
| the leader needs a majority behind it | none | yes |
| suspects are not part of that majority | none | yes |
| the recount | none | yes |
| tickets | none | yes |
| a candidate gives up when a peer restarts | none | **no** |
| nothing is acknowledged before it is synced | 18, 0, 4 | yes |
| a confirmation needs a majority | 26, 18, 18 | yes |
| a new leader commits before it confirms | 175, 102, 130 | no |

Chance finds the gross faults and none of the fine ones, so most of those have a history written for
them in `stories.rs`. The one that nothing catches is needed by the argument for the first way, but
we found no history in which the recount does not cover for it.

## What it costs

In simulated time (10 ms a hop), a restarted member of an idle group votes again within 250 ms, and
a dead leader is replaced within 1.5 s; tests hold both bounds.

The real cost is availability. Of three members, if one is down and another restarts, even with its
disk intact, the group stops until the first returns or an operator vouches. [Pledges](two-of-three.md) have since removed most of that. A cluster's first start
also waits for everyone. A suspect receives no entries meanwhile.
