# The promise checker took a lagging node to have missed commits of every shard

Harm: test fault
State: fixed

**How it showed.** In `they_hold_when_power_fails_and_members_forget`, with 24 shards, a lagging node and one with an old disk acknowledged a commit. Nothing was lost, and no answer was wrong.

**Cause.** With [the database as a witness](intact-majority-waited-for-vouch.md), those two may go on with a shard of which one provably has every commit. The lag had lasted a quarter of a second, and the checker forbade all commits.

**Fix.** Among nodes, it now forbids a commit if any of its lanes had one that began and was acknowledged while the node lagged. The probe's lane always has, and the probe tries to commit in every such outage. Among stores it still forbids all. The faults and seeds are the same.

**Test.** `a_commit_acknowledged_by_a_node_that_missed_one_of_its_lane` shows that the check can fail.

**Cost.** Commits in the other lanes are judged only by what is later found and lost.
