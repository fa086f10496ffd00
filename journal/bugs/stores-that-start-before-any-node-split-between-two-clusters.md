# Stores that are given new addresses for all the nodes, and start before any of them, can split between two clusters

Harm: hang
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: health turns green. Got: members refuse each other as being of "another cluster of the same name".

**Cause,** as read from the code or the manual. A store whose nodes all have new addresses counts as moved. If it reaches no node, it draws a new id for its cluster, as a copy must.

**Test.** [`stores_that_start_before_any_node_split_between_two_clusters`](../../tests/known-issues/recovery/stores_that_start_before_any_node_split_between_two_clusters.py) has the steps, and is expected to fail.
