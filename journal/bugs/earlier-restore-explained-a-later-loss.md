# Folders from between two restores discarded every commit since the second, and health was green

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** The stores were restored twice from one backup, and took 20 commits. Two then came back with their folders from before the second restore, and outvoted the third. The nodes had run throughout, but nothing was reported.

**Cause.** Any acceptance that a bookmark lacked explained it. The first restore's did, although the second had given that one up.

**Fix.** When the leader replaces a bookmark, it lists in the new one the acceptances that the node has seen and the database no longer has. If the database's last acceptance is ever among them, it has gone back, and refuses commits until `snapdex accept-loss`.

A node that never saw the first restore has no trace of which came first. If no node did, the disks are just as they would be after the two restores in the other order, so this is [a rollback that no node can show](stores-rolled-back-by-snapshots.md).

**Test.** `a_node_shows_that_a_store_has_gone_back_to_the_earlier_of_two_restores` in `tests/suite/store_histories.rs`.
What remains is shown by `tests/known-issues/histories/snapshots_go_back_to_a_restore_that_no_node_has_seen.py`, which is expected to fail.

**Cost.** A bookmark has one more field. A node [also reads](upgrade-dropped-the-nodes-bookmarks.md) one that lacks it.

**Later.** The script is gone. The map now [records which stores it follows](../stand-in-and-the-epoch.md). The earlier restore lacks its floor: see `the_floor_shows_that_a_store_has_gone_back_to_a_restore_that_no_node_has_seen`.
