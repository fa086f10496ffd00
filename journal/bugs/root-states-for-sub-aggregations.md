# Many sub-aggregations made the root of a search take gigabytes

Harm: crash
State: partly fixed

**How it showed.** Six searches of eight rows, each a `terms` of 30,000 groups with 200 `cardinality` below it, took a node to 4 GiB with `--request-memory 512`.

**Cause.** The root gives each group that a leaf sends a state of about 100 bytes for every sub-aggregation. A round may have a million groups. The limit on a response's aggregations was checked only after the groups had been selected, and the budget only after the step.

**Fix.** A round has fewer groups if each has more states, so that it makes at most about three million beyond those in the replies. Selected buckets count against the limit at once. That step is still charged only when it ends, so each core may pass the budget by some 300 MB.

**Test.** `a_round_has_fewer_groups_if_each_has_many_sub_aggregations`.

**Cost.** Reading very many groups takes more rounds if they have several sub-aggregations, apart from their first six plain metrics.
