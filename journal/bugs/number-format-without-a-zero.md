# The number format `#.##` printed 0.5 as `.5`

Harm: wrong answer
State: fixed

**How it showed.** Java prints `0.5`. This was seen by hand.

**Cause.** In a pattern with a point but no `0`, Java takes the `#` nearest to the point for a `0`, and we did not.

**Fix.** We do the same.

**Test.** `formats_print`.

**Cost.** None.
