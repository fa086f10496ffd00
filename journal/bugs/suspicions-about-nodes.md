# Suspicions about a node's memory, copies and health

Harm: other
State: open in part
Found by: independent testers of searches, and a run on 40 nodes (models)

**How it showed.** Each was seen once, or suspected from the code. The searches were tried again on 800,000 rows, and one node of 2 GiB.

| what | verdict |
|---|---|
| Many `top_hits` passed their timeout, and took a gigabyte. | Not reproduced. A hundred over 2,000 groups ended at their timeout of 2 s, and raised the node's peak by 100 MiB. |
| A `terms` within a `terms`, ordered by a metric, got 429 on an idle node. | Not reproduced, with 50 and 200,000 values in either order. The original request was not kept. |
| A copy that outlasts 4 million commits starts again. | That is the bound on the feed that the database keeps for it, which `a_copy_that_never_ends_holds_only_its_own_shards_records_and_only_so_many` tests. Not run on a cluster. |
| On [40 nodes](../full-size-with-defaults.md#overload-and-faults), accepted searches took seconds under overload, and health turned yellow with no fault. | Not tried. On one machine, 40 overloaded nodes starve each other, which has the same symptoms. |
