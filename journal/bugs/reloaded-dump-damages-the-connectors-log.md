# Loading a dump of the data damaged the connector's log

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After a `--data-only` dump was loaded while the connector was stopped, it said that `snapdex.log` was damaged, and nothing was searched.

**Cause.** The dump put back entries that had been trimmed since, with a gap after them.

**Fix.** The log begins after its last gap.

**Test.** `tests/suite/managed/reloaded_log.rs`.
