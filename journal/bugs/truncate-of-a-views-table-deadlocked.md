# `TRUNCATE` of a view's table deadlocked with a writer

Harm: broken promise
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** A transaction wrote one table of a view, and then the one that was being truncated. One of the two failed with 40P01.

**Cause.** The command held its exclusive lock while its rebuild waited for the view's earlier writers.

**Fix.** It waits for them before it begins, and keeps new ones out until the capture has begun. See [the design](../locks-of-a-build.md).

**Test.** `a_rebuild_within_a_command_lets_an_open_writer_go_on_to_other_tables` and `a_command_lets_go_of_one_lock_while_it_waits_long_for_another`.

**Cost.** Writers of the view's other tables wait during the command itself and the build's first pass over the pages. The command waits for open writers even if it turns out to change nothing.
