# A removed voter and one old disk revive the server that `adopt` replaced

Harm: wrong answer, loss
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Searches counted the replaced server's 100 rows, where the adopted one had 60.

**Cause.** A removed voter is excused from saving an adoption, and no witness knows of one.

**Fix.** None yet.

**Test.** `a_removed_voter_and_one_old_disk_revive_the_server_that_adopt_replaced` in `tests/known-issues` is expected to fail.
