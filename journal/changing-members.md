# Changing a group's members

**The problem.** Nodes must be added, drained and replaced, so groups must change their members. Raft
knows how. But [the rejoin rule](rejoin-rule.md) has a restarted member ask "all the others", and a disk
that was rolled back has an old idea of who they are. The map's own group has nobody above it to ask.
The rule and its argument are in `crates/cluster/consensus/src/member/rejoin.rs`.

## Options

Only the chosen ones were built. The others were rejected on paper.

**When a change takes effect.**

1. *When it is applied*, as the `raft` crate expects. Its safety leans on the commit index, which we do
   not sync and a rolled-back disk loses, and a slow caller would hold up a change.
2. *Joint consensus.* It swaps two members in one step, but the rule would have to argue over pairs of
   majorities, and a newcomer has to catch up first in any case.
3. *When it is in the log, one member at a time.* Chosen. A log then proves by itself that its last
   membership but one is committed, which is what the rule needs. The crate is told what is in force.

**Whom a suspect asks.**

1. *Those whom the map names.* The map's copy is rolled back with the rest of the folder.
2. *Everyone who was ever a member.* A dead one would be waited for for ever.
3. *Follow the reports* to the newest settled membership, and ask that and whatever is pending on it.
   Chosen. Each membership's majority has half of the one before, so the chain cannot be broken by a
   minority.

**A member that was deleted and is added again** has forgotten everything without any failure, so it
cannot be counted among the minority. A tombstone in the log would do, but would stay for every shard
that a node ever held. Instead the caller hands back a membership that left it out, which the map has
anyway, and the member reports that.

## Wrong guesses

The first four were found while writing the argument, before the code.

- *"Only voters need be asked."* A learner can get the entry that promotes it while everyone else loses
  or lacks it, win an election, and go on counting the suspect's old acknowledgement. So learners are
  asked, and a leader drops one that has been silent for 10 s.
- *"The most advanced log is the bar."* If it is a learner's, no candidate can reach it.
- *"A snapshot can carry the membership in the crate's own field."* The crate refuses one that does not
  name its receiver, and a newcomer is added after the checkpoint that it copies.
- *"Memberships can be put beside the entries when a message leaves."* In the same turn the entry may
  have been overwritten, and it would leave without its membership. Such a message is dropped.
- *"A removed member is not waited for."* Not until the commit index that says so is on some disk. A
  change that commits now causes a write, and a group that all stops within that moment still waits.

## What the tests can see

The simulation gained spare machines, an aim that changes at random and reaches each member in its own
time, stale copies of the map, and deletions. At the end of each seed those that were left out are
killed and the rest restarted. 10,300 seeds pass for each of 1, 2, 3 and 5 voters; 300 seeds commit
4,600 to 9,600 changes. It found no bug, so we broke the code by hand and ran those 300.

| what was broken | failing seeds with 1, 2, 3, 5 voters | a scripted test fails |
|---|---|---|
| a report's settled membership is followed | 0, 0, 2, 0 | yes |
| so is a pending one | none | yes, added for it |
| learners are asked | none | yes |
| only a voter's log sets the bar | 1, 2, 1, 0 | yes |
| the settled membership's entry is a bar | none | yes |
| a deleted member knows why | 186, 27, 8, 0 | yes |
| one change at a time | 3, 1, 9, 2 | no |
| a leader commits before its first change | none | yes, added for it |
| an overwritten membership is dropped | 2, 3, 4, 6 | no |
| no entry leaves without its membership | none | yes, added for it |
| a change that commits is synced | none | yes |
| a learner confirms nothing | none | yes, added for it |

As before, chance finds few of the fine faults. That is what [the model check](model-check.md) is for.

## What it costs

In simulated time, a dead member of three is replaced within 3 s, plus its copy, and no commit waits
200 ms while all three move to other machines. Tests hold both bounds.

Members that restart together now wait for a learner too. And the assumption is wider than it was: it
covers every membership that the group has had. If two of three founders come back on disks from the
first day, with nobody to tell them better, they and the third cannot know that the group has moved.

## Copying

A throttle on the sending side made a copy look stalled, on paper: the fetcher gives a chunk 20 s, and
many fetchers may queue behind a low limit. So the exporter answers "ask again" after 5 s, and a chunk
pays for its bytes after it has passed, which makes a wait free to give up. Chunks shrank from 1 MiB to
256 KiB, so a process has 4 MiB on its way at most. What a copy does to commit latency on a full link
has not been measured.
