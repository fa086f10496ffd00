# A removed voter and one old disk revive the server that `adopt` replaced

Harm: wrong answer, loss
State: open in part
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Searches counted the replaced server's 100 rows, where the adopted one had 60.

**Cause.** A removed voter is excused from saving an adoption, and no witness knows of one.

**Fix.** As for [an only voter](old-disks-revive-a-replaced-server.md). The script passed while the adopted server ran, so it now stops that server.

**Test.** `a_removed_voter_and_one_old_disk_revive_the_server_that_adopt_replaced` in `tests/known-issues` is expected to fail.
