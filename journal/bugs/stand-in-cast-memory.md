# A cast to `jsonb` or to an array took gigabytes of a store's memory

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `one_short_statement_exhausts_memory`.

**Cause.** Casts counted only their input, and the size of a `numeric` left out its digits.

**Fix.** Every array is collected under the limit of 256 MiB, digits are counted, and a `jsonb` has at most 2 million values (54000).

**Test.** `a_cast_builds_a_value_of_limited_size`.

**Cost.** Larger values are refused.
