# The promise checker expected the database's leader to last through two lost disks

Harm: test fault
State: partly fixed
Found by: a run of CI

**How it showed.** `they_hold_and_commits_resume_when_two_of_three_members_fail` reported a lost index, and 27 searches at older snapshots that were refused. In the same run, another test could not begin, because the transaction that fills its table was not acknowledged.

**Cause.** In the first, two nodes came back empty, and the leading store reached the third 3 s later than its followers did, so it handed over. Only its memory had the changes that the third had missed, so the index was lost and rebuilt.
[docs/failures.md](../../docs/failures.md) says that this is what happens if the leader changes too, but the checker allowed for no rebuild. Why that store was slower to connect is not known.

The second kept no logs, so its cause is not known. A change of leader while dozens of clusters start would explain it.

**Fix.** `TwoLostDisks` allows for one lost index only if the stores' logs show a new leader during that fault, and before the loss.

**What remains.** The slow connection may be a weakness of the product, like [another needless handover](needless-handover-in-a-new-cluster.md). It has no test, since its cause is not known.
The fill can fail again. Nothing shows that its test is wrong, so it is not retried, and its error now lists the elections.

**Test.** With a restart of the stores added to that fault, the test failed without this change, and passes with it.

**Cost.** None.
