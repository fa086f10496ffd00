# The benchmark `varied` sent more searches at once than a node must admit

Harm: test fault
State: fixed

**How it showed.** `every_kind_of_varied_is_measured_and_checked` once got a 429. That was not reproduced.

**Cause.** By reading, it counted the matches of all 66 kinds at once, and a small node is only bound to admit 32.

**Fix.** It counts 16 at a time, as its other steps do. Any refusal still fails it.

**Test.** That test.

**Cost.** None.
