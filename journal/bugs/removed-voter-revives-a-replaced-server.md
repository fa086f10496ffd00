# A removed voter and one old disk revive the server that `adopt` replaced

Harm: wrong answer, loss
State: open in part, with no safe fix
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Searches counted the replaced server's 100 rows, where the adopted one had 60.

**Cause.** A removed voter is excused from saving an adoption, and no witness knows of one.

**Fix.** As for [an only voter](old-disks-revive-a-replaced-server.md). The script passed while the adopted server ran, so it now stops that server. The attempt on that page was run on this script too, and helped only against a copied folder.

**Why no rule covers the rest.** The removed node was dead throughout, and the other has a snapshot from before. They and the old server are as they would be had they been stopped before the removal, and had the third node then died. To refuse that, two nodes of three could never restart without the third or an operator, even with no standby. To forbid `adopt` after a removal would leave a cluster that has lost a voter with no way to move its database.

**Test.** `a_removed_voter_and_one_old_disk_revive_the_server_that_adopt_replaced` in `tests/known-issues` is expected to fail.
