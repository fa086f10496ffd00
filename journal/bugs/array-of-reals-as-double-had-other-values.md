# A `real[]` as a `double` had other values

Harm: wrong answer
State: fixed
Found by: an independent tester of tables (a model)

**How it showed.** A range above 0.1 missed an array with the real 0.1, which SQL finds. Under the policy `0.1 = ANY (column)`, a search showed that hidden row.

**Cause.** An array travels as JSON with each real's shortest digits, and those were read as doubles.

**Fix.** They are read as reals, and then widened. An index with such a field has the storage version 9, so the upgrade rebuilds it by itself, and no other.

**Test.** `an_array_of_reals_as_a_double_is_rebuilt_with_the_values_of_sql` in `tests/suite/upgrade/arrays_of_reals.rs`.

**Cost.** That rebuild.
