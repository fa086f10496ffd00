# A property test met a panic in the sampler of floats

Harm: test fault
State: fixed

**How it showed.** `scoring::bm25::tests::scores_are_monotonic_and_close_to_exact` failed in 1 run of 2,002.

**Cause.** Rounding can break a debug assertion in proptest's ranges of floats.

**Fix.** The test draws the float's bits, over the same range.

**Test.** That test.

**Cost.** None.
