# The connector's `wait_for_index` repeated an old error after a later build had succeeded

Harm: other
State: fixed
Found by: an independent tester (a model)

**How it showed.** A body with a typo was refused. After a `TRUNCATE` and its rebuild, `wait_for_index` raised the typo's error.

**Cause.** `snapdex.await_build` returned the last request's refusal before it looked at any build.

**Fix.** A later build forgets the refusal. The one that follows at once for a stale index does not, or its caller could miss the error.

**Test.** `managed::definitions::a_rebuild_that_fails_changes_nothing`. `managed::column_marks` again ends each refusal with a faulty body, which 6d0b93f5 had avoided.
