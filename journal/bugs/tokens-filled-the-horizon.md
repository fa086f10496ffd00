# One transaction's tokens were copied by every replica of every index

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** About 50,000 tokens took a node with an empty index of 1,024 shards from 240 to 1,770 MiB (`tokens_fill_the_nodes_memory`).

**Cause.** A horizon listed every open position, and each replica copies the horizon and saves it in its manifests.

**Fix.** On both databases a horizon has at most 1,024 spans. The narrowest gaps are filled, which only keeps more versions. A gap that an earlier horizon gave up is never filled, since replicas may have cleaned it up.

**Test.** `a_horizon_stays_small_however_many_snapshots_are_open`, and `a_limited_horizon_keeps_all_that_is_open_and_nothing_that_was_given_up` over every small pair of horizons.

**Cost.** With more than 1,024 separate snapshots open, some versions that none of them sees are kept until they close.
