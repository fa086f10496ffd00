# The database loses nodes that came back empty at new addresses, at its next restart

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: commits and searches work after step 2 and after step 3, and health is green. Got: after step 3 PostgreSQL dials only the old addresses, though its saved map has the new ones and the nodes are connected to it. It "waits for the search cluster's map to grant it the epoch" for good, while the status shows every node as up. Sometimes it finds only one or two of them in step 2 already, and then health stays yellow or the rebuild never succeeds.

**Cause,** as read from the code or the manual. The new map does not list them as moved, so a process that was configured with the old addresses never tries the new ones.

**Test.** [`the_database_loses_nodes_that_came_back_empty_at_new_addresses`](../../tests/known-issues/operations/the_database_loses_nodes_that_came_back_empty_at_new_addresses.py) has the steps, and is expected to fail.
