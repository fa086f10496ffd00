# The tests of the promise checker falsified a run that differed every time

Harm: test fault
State: fixed

**How it showed.** `an_answer_from_an_abandoned_history` failed now and then. It expected `Durable`, and the checker rightly said `OneOutcome`.

**Cause.** Some fifty tests each falsified the history of a real run, and expected one violation. Which one is due depends on what the run
happened to contain. Here, the answer that was moved to a later history showed a commit whose outcome was unknown, and not an acknowledged one.

**Fix.** The same falsifications are made to scripted histories, which one thread writes on a clock that only counts, with the oracle's answers.
Each history must first pass the checker as it is. The real runs that were falsified are still made and judged, each as a test of its own.

**Test.** `tests/promises/falsified_histories.rs`, `histories.rs` and `postgres.rs`.

**Cost.** None.
