# A failover to an asynchronous standby loses acknowledged commits, as without Snapdex

Harm: lost commit
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the row is kept, or the successor takes no indexed write until somebody accepts the loss. Got: it takes over by itself, without the row.

**Cause,** as read from the code or the manual. PostgreSQL acknowledges a commit that the standby lacks, and the index follows the promoted server.

**Test.** [`a_failover_to_an_asynchronous_standby_loses_commits`](../../tests/known-issues/standbys/a_failover_to_an_asynchronous_standby_loses_commits.py) has the steps, and is expected to fail.
