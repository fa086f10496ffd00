# Comparisons of long values kept a thread of the store, and could not be cancelled

Harm: hang
State: fixed

**How it showed.** A statement of 8 kB, `greatest(a, b, a, b, …)` over two texts of 60 MB, ran for 18 s with a `statement_timeout` of 3 s. A longer one would run for hours. So did `IS NOT DISTINCT FROM` and `=` on arrays. Division of long decimals, `ALL`, and many mentions of a wide table's columns overran by seconds.

**Cause.** A row's work cannot be interrupted, so it is limited. But only the plain comparison of two texts counted against that limit.

**Fix.** All comparisons in expressions go through one function that counts them. Keys of groups, inputs of aggregates, arithmetic on decimals and the binder's linear searches count too. A sort ignores a repeated key.

**Test.** `every_comparison_and_long_division_counts_as_work` and `searches_of_long_lists_count_as_work`.

**Cost.** Such statements get 54000.
