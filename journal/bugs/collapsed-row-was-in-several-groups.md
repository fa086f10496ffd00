# A collapsed row was an inner hit of other groups

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** With `collapse` on an array, the totals of the groups' `inner_hits` added up to 754 for 400 rows.

**Cause.** Hits were grouped by a row's least value, but inner hits by a `composite`, which puts a row in the bucket of each value. The oracle had copied that.

**Fix.** On a field with several values, inner hits are grouped by the function that groups the hits.

**Test.** `a_collapsed_row_is_an_inner_hit_only_in_the_group_of_its_least_value` in `tests/suite/search_answers.rs`.

**Cost.** Such inner hits read each match's value by itself, and not a block at a time. That was not timed. Other fields are as before.
