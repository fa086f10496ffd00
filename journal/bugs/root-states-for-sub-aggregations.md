# Many groups or sub-aggregations made the root of a search take gigabytes

Harm: crash
State: fixed

**How it showed.** Six searches of eight rows, each a `terms` of 30,000 groups with 200 `cardinality` below it, took a node to 4 GiB with `--request-memory 512`.
With no sub-aggregation, 16 searches of a million groups on three nodes grew the root by 700 MiB.

**Cause.** The root gives each group that a leaf sends a state of about 100 bytes for every sub-aggregation. A round may have a million groups. The limit on a response's aggregations was checked only after the groups had been selected, and the budget only after the step.

**Fix.** A round has fewer groups if each has more states, so that it makes at most about three million beyond those in the replies. Selected buckets count against the limit at once.
The root checks its budget after every few thousand states that it makes. Before it merges the groups of several leaves, it reserves 128 bytes for each, and it keeps its rounds small enough for that to fit.
A single leaf's groups are limited and charged while it collects them.

**Test.** `a_round_has_fewer_groups_if_each_has_many_sub_aggregations`, `the_states_of_many_sub_aggregations_are_charged_as_they_are_made` and `a_root_with_little_memory_gets_the_same_answer_from_smaller_rounds`. These test the engine. The reservation in the node has no test of its own.

**Cost.** Reading very many groups takes more rounds if they have several sub-aggregations, apart from their first six plain metrics, or if `--request-memory` is below 1,024.
A search that used to pass the budget for a moment is now refused with 429.
