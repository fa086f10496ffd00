# An old primary acknowledges commits until its promoted standby reaches most voters, and they are then lost

Harm: lost commit
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the insert is refused, or the cluster keeps the row. Got: the successor takes over, and neither its table nor the index has the row.

**Cause,** as read from the code or the manual. The map cannot know of a promotion that nobody has told it of.

**Test.** [`an_old_primary_acknowledges_commits_until_its_successor_reaches_the_nodes`](../../tests/known-issues/standbys/an_old_primary_acknowledges_commits_until_its_successor_reaches_the_nodes.py) has the steps, and is expected to fail.
