# The connector's `wait_for_index` repeats an old error after a later build has succeeded

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: `wait_for_index` returns once that build has succeeded. Got: it raises the typo's error, even after the new index has answered.

**Cause,** as read from the code or the manual. `snapdex.await_build` returns the last request's refusal before it looks at any build.

**Test.** [`wait_for_index_repeats_an_old_error_while_the_index_serves`](../../tests/known-issues/connector/wait_for_index_repeats_an_old_error_while_the_index_serves.py) has the steps, and is expected to fail.
