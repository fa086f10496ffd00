# With the connector, `alter_index` costs a rebuild if a shard is down for 20 s

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the index serves again, with no rebuild. Got: "index [t] is given up: it is outdated, and a shard of it is down", and a whole rebuild.

**Cause,** as read from the code or the manual. `unblock_stream` takes any new request for a waiting rebuild.

**Test.** [`alter_index_beside_a_shard_that_is_briefly_down_costs_a_rebuild`](../../tests/known-issues/connector/alter_index_beside_a_shard_that_is_briefly_down_costs_a_rebuild.py) has the steps, and is expected to fail.
