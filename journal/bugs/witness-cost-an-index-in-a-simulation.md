# One rolled-back disk and a partition cost an index

Harm: broken promise
State: fixed

**How it showed.** In one simulation of 900, every replica of two shards failed with "writer 4.14 committed, but its changes were lost", and the index was given up. No answer was wrong, and the table lost nothing. The simulation counts any lost index as a failure.

**Cause.** Two replicas acknowledged a transaction's changes while the third was cut off. One of the two then came back with an older disk, the other was cut off, and the shard went on with
[the database as its witness](../../crates/cluster/README.md#witnesses). An attestation covered only the commits in a fresh snapshot, and this one was still waiting for other shards. The link went on trusting the
earlier acknowledgement, so the transaction committed, and the leading store stepped down before it had sent the changes again.

**Fix.** Before it attests, a replica has the link void its shard's acknowledgements, including those on their way. Commits then wait until the shard has answered a new batch, and what it lacks is sent again.
The link replies with the last change for which that is too late, because a commit has been told that it is durable, and the attestation must cover that too. So it only ever asks for more than before.
A replica voids once for each boot that needs an attestation. Otherwise one that is cut off would keep a slow shard's answers from ever counting.

At first this was not asked of a generation that serves no index yet, so the same faults could fail a build, or lose its index just after it had committed. Now it is, and the link's reply covers a complete backfill too.
Neither loss could give a wrong answer: a replica answers only once it has the whole backfill, and has reached the mark of every commit that the snapshot includes.

**Test.** `witness::` among the link's tests, and `a_build_waits_for_the_only_node_that_has_a_commit_which_it_captured` in `tests/suite/lost_majorities.rs`. The simulation's run cannot be repeated, because a seed takes another course whenever the code changes, so no test plays the whole sequence.

**Cost.** A new request to the database, and one more round trip before a replica first attests. If a commit was under way, and only the silent member has its changes, the shard now waits for that member, as it does for a finished commit.
It does so even if that commit fails later.
