# Searches that fail with a scoped key are in no metric, so their alert cannot fire

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: that node's snapdex_searches_total counts them as unavailable_shards_exception, as it does with the search key. Got: it counts none, since they fail while the key is looked up. The alert cannot fire.

**Cause,** as read from the code or the manual. They fail while the key is looked up, before anything counts them.

**Test.** [`searches_that_fail_with_a_scoped_key_are_in_no_metric`](../../tests/known-issues/operations/searches_that_fail_with_a_scoped_key_are_in_no_metric.py) has the steps, and is expected to fail.
