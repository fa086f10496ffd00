# While the database is cut off from two voters of three, commits go on at a twentieth of their rate

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: about as many commits with two links cut as with one. Got: 2,200 a second, against 45,000 on an idle machine.

**Cause,** as read from the code or the manual. Each confirmation of the epoch probably waits out `NODE_AFTER` before it asks through a node.

**Test.** [`commits_slow_down_while_the_database_is_cut_off_from_two_voters`](../../tests/known-issues/nodes/commits_slow_down_while_the_database_is_cut_off_from_two_voters.py) has the steps, and is expected to fail.
