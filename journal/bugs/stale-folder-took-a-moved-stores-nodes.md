# A stale folder took the nodes from a store that had moved, or that had succeeded it

Harm: wrong answer
State: partly fixed

**How it showed.** In two ways, with health green in both.

1. The only store went on in a copy of its folder, at the same address, and took commits. While it was down, the old folder was started at another address. The nodes followed that folder, which lacked those commits.
2. The only store moved, and its nodes followed it. A backup from before the move was started at the old address. Each node that then restarted joined the backup, although the moved store was up. Searches missed a committed row, and the index was replaced.

**Cause.** The lock on a folder shows that the folder's last run has ended, but not that it was the store's last run. And a node that starts tries its configured address before the moved store can announce the new one.

**Fix.** Each store announces the fingerprint of its folder, and a node does not follow a folder if it last heard from another. A node that has followed a store remembers that store's former ids, and takes one of them again only after 30 s without its database.

A node that never heard of the successor, or of the move, has nothing to go by. Nor can a node tell a stray copy at its configured address from a restore, once the moved store has been silent for 30 s. Giving the nodes the new address ends the second risk.

Following a moved store was kept although this remains. The old folder would take such a node at the configured address in any case, as a restore must, so following only adds other addresses to a mistake that
needs two diverged folders of one store. Without it, every move of an only store stops all commits to indexed tables until an operator acts.

**Test.** In `tests/suite/addresses.rs`: `the_nodes_do_not_follow_a_folder_that_a_copy_has_succeeded` and `nodes_that_restart_stay_with_a_moved_store_although_a_copy_has_its_old_address`. A unit test in `identity/choice.rs`.
What remains is shown by `a_node_that_missed_a_succession_follows_the_old_folder` in `tests/known-issues`, which is expected to fail.

**Cost.** After such a move, the nodes join a restore at the old address up to 30 s later. A node that was down while the store's machine restarted does not follow a later move, and must be given the address. One more field in an announcement, in `cluster-id` and in `store-addresses`.
