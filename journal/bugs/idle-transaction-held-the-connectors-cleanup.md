# Under the connector, an idle transaction held back all cleanup

Harm: other
State: fixed
Found by: an independent tester of everyday use (a model), with the extension

**How it showed.** A seller who had searched through a driver, and then stayed idle, kept every later version of every row.

**Cause.** The driver's portal keeps its snapshot, and the connector kept everything from a backend's `xmin` on.

**Fix.** An idle backend takes no snapshots, so it keeps only the span from its `xmin` to the poll that first found it idle. `state_change` shows whether it has run since.

**Test.** `managed::open_transactions::an_idle_cursor_keeps_only_what_it_may_see`.

**Cost.** None. A statement that is running at a poll still keeps everything from its `xmin`, which a long writer holds back.
