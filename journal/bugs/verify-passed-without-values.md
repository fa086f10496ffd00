# `snapdex verify` called an index equal to its table without having compared a value

Harm: broken promise
State: fixed

**How it showed.** For an index with `_source` off, it printed a warning, said that the two were equal, and exited with 0. A script that trusts the exit code would miss any wrong value.

**Cause.** It reads an index's values from `_source`, and went on with the keys alone if there was none.

**Fix.** It still compares the keys, and exits with 1 if they differ. Otherwise it exits with 2, which means that it could not compare, and says why.

**Test.** `verify_does_not_call_an_index_equal_whose_values_it_cannot_read`.

**Cost.** A script that verified such an index now sees a failure.
