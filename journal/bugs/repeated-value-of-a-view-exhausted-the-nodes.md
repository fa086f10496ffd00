# A value that each gathered element repeats took every node past its memory

Harm: crash
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** A view put a description of 200 kB in each of 10,000 elements. The rows had under 1 MiB, and the document 2 GB. Every node grew until it was killed, at each start (`value_repeated_in_each_element_exhausts_every_node`).

**Cause.** The limit of 32 MiB counted only the rows that were read.

**Fix.** The join accounts for each value and each member's name before it copies it. Past 32 MiB the document counts as oversized, as one with too many rows does. The limit is a constant, so every replica decides alike.

**Test.** `postgres::views::memory::a_value_that_each_element_repeats_counts_against_the_limit`.

**Cost.** A document of over 32 MiB that was made from smaller rows used to work on a large node. Searches of its shard are now refused once it changes.
