# The demo's editor overwrote a committed change

Harm: lost commit
State: fixed
Found by: an independent tester of the console (a model)

**How it showed.** Saving a new price put back the title that the editor had opened with, over another transaction's commit. A double click halved prices twice, or deleted the row that had moved up too. A commit whose reply the page had not seen was reported as a rollback.

**Cause.** The editor always wrote both fields. Each click was a command. The page guessed why a transaction had gone.

**Fix.** Only the fields that were touched are written. The second click of a double click and a held key are ignored. The node records how the last transaction ended, and a commit that it did not see succeed is in doubt.

**Test.** `each_pane_shows_its_snapshot_*` and `a_commit_is_never_reported_as_anything_else` in `tests/suite/console.rs`.
