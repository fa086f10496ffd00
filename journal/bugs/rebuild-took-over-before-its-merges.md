# A rebuilt index took over before its merges, and shoppers were refused

Harm: outage
State: fixed
Found by: an independent tester (a model)

**How it showed.** After a rebuild the same searches cost many times as much, so a cluster that was half busy refused most of them (`a_rebuild_takes_over_before_its_merges_and_shoppers_are_refused`).

**Cause.** A build leaves up to 48 segments in each replica, and the new generation replaced the merged one as soon as its last batch was durable.

**Fix.** If the old generation still serves and no writer is locked out, the build waits until half of each shard's replicas have no seal or merge left. Other writes could prevent that for ever, so it waits at most ten times as long as it has taken. This holds for the extension, the connector and the stand-in.
At first the extension looked only at the indexed relation's own lock, so a `TRUNCATE` of a view's table waited for merges, as an independent tester (a model) found. It now looks at every table and partition that the build reads. No test in the repository covers that.

**Test.** `a_rebuilt_index_takes_over_only_after_its_merges`. In the script a search cost 1.1 ms before the rebuild and 1.0 ms just after it.

**Cost.** A rebuild [returns later](../replica-debt.md#what-it-costs), and both generations take space for that long.
