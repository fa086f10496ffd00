# A standby never learns that all the nodes have moved, though the status says that it can take over

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the promoted standby takes an indexed write. Or else the status has said beforehand that it could not take over. Got: it "waits for the search cluster's map to grant it the epoch" for good, since it dials only the nodes' old addresses.

**Cause,** as read from the code or the manual. New addresses are announced only to the roster and the holder.

**Test.** [`a_standby_never_learns_that_the_nodes_have_moved`](../../tests/known-issues/standbys/a_standby_never_learns_that_the_nodes_have_moved.py) has the steps, and is expected to fail.
