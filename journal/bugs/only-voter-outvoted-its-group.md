# One disk from when a node was alone outvoted the two others

Harm: broken promise
State: fixed

**How it showed.** A cluster of one node was restored from a backup, and grown to three. The first node then came back with a folder from before the restore. About once in nine tries, the other two deleted all
their replicas, and a healthy index had to be rebuilt.

**Cause.** An only voter recovers without asking anybody, whatever its disk. When it heard of the live membership it superseded that with its own, and the map took the one with the higher index.
Since [the voters of the map's membership decide](target-members-outvoted-the-voters.md) between histories, that node was a majority by itself. The model had no group that grew from one voter.

**Fix.** A membership with one voter decides nothing. The target members do, as before. The live leader then supersedes that membership in turn.

**Test.** `an_only_voter_of_another_history_outvotes_nobody`. The model loses a commit without the safeguard `SeveralDecide`.

**Cost.** A learner that is of another history than its only voter gives way after 5 s or more, and not at once.
