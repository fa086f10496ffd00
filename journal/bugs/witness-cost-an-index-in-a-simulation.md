# One rolled-back disk and a partition cost an index

Harm: a needless rebuild
State: open

**How it showed.** In one simulation of 900, every replica of two shards failed with "writer 4.14 committed, but its changes were lost", and the index was given up. No answer was wrong, and the table lost nothing. The simulation counts any lost index as a failure.

**Cause.** As far as the event log shows: two replicas acknowledged an open transaction's changes while the third was cut off. One of the two then came back with an older disk, the other was cut off, and the shard went on with [the database as its witness](../../docs/failures.md#the-database-as-a-witness), which
does not cover changes that have not committed. The transaction committed on the strength of the earlier acknowledgement, and the leading store stepped down before it had sent the changes again.

**Fix.** None yet. An attestation could be made to cover every change that the link has seen acknowledged, and not only the marks of commits.

**Test.** None. A seed takes another course whenever the code changes.

**Cost.** None.
