# A label or a function that changed during a first build was missed

Harm: wrong answer
State: fixed
Found by: independent testers of views and of tables (models)

**How it showed.** While `create_index` waited for a writer, another session renamed a label or replaced a function. Some rows kept the old values for good. If the rename came first and was not yet committed, its own searches showed the old label.

**Cause.** The command found no index to rebuild, since the build had not committed. The build read its identity only afterwards, so it was not stale either.

**Fix.** A build and a redefinition of one of its dependencies wait for each other, and the identity is read before capture begins. A transaction whose redefinition was not followed can neither search the index nor feed a view's. See [the design](../dependencies-of-an-index.md).

**Test.** `a_label_that_is_renamed_while_a_build_waits_is_followed` and the three tests after it.

**Cost.** Either may wait for the other's whole transaction, and they can deadlock as a build and an `ALTER TABLE` can.
