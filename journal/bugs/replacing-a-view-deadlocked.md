# `CREATE OR REPLACE VIEW` deadlocked with a writer

Harm: broken promise
State: fixed
Found by: earlier testing, which left it as a known issue of the last release

**How it showed.** A transaction wrote a table, and then read the view that was being replaced. One of the two failed with 40P01.

**Cause.** The command held its exclusive lock while its rebuild waited for the view's earlier writers.

**Fix.** It waits for them before it begins, and keeps new ones out until the capture has begun. See [the design](../locks-of-a-build.md).

**Test.** `a_rebuild_within_a_command_lets_an_open_writer_go_on_to_other_tables` and `a_command_lets_go_of_one_lock_while_it_waits_long_for_another`.

**Cost.** Writers of the view's other tables wait during the command itself and the build's first pass over the pages. The command waits for open writers even if it turns out to change nothing.
