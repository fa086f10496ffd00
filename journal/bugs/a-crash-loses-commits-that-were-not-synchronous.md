# With the connector and `synchronous_commit = off`, a crash loses acknowledged commits

Harm: lost commit
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the row is there. Got: the table and the index lack it.

**Cause,** as read from the code or the manual. Only the extension can make a commit wait for the WAL's flush.

**Test.** [`a_crash_loses_commits_that_were_not_synchronous`](../../tests/known-issues/connector/a_crash_loses_commits_that_were_not_synchronous.py) has the steps, and is expected to fail.
