# A stale folder took the nodes from a store that had moved, or that had succeeded it

Harm: wrong answer
State: fixed

**How it showed.** In two ways, with health green in both.

1. The only store went on in a copy of its folder, at the same address, and took commits. While it was down, the old folder was started at another address. The nodes followed that folder, which lacked those commits.
2. The only store moved, and its nodes followed it. A backup from before the move was started at the old address. Each node that then restarted joined the backup, although the moved store was up. Searches missed a committed row, and the index was replaced.

**Cause.** To end [a stall](moved-store-is-not-found.md), nodes followed a store to a new address if it held the lock on the folder that it had last run in. That shows that the folder's last run has ended,
but not that it was the store's last run. And a node that had followed was still configured with the old address.

**Fix.** Nodes no longer follow a database to addresses that they were not given, and the code for it is gone. The store, the nodes and the status [say what to do](../../docs/epochs.md#moving-the-database) instead.

A node that had joined through other nodes could meet the second way too. It learnt the new address from its seeds, but kept trying the old one, and passed it on while the store was down. It now forgets that address.

A first attempt kept the following. Each store announced its folder, and a node refused a folder if it had last heard from another. That failed for a node that was down while the successor ran.
No rule can do better. The successor writes to neither the old folder nor that node, so both are exactly as they would be after a plain move, and so is every other node if all were down.

**Test.** `addresses::a_node_that_missed_a_succession_does_not_follow_the_old_folder` and `a_joined_node_that_has_followed_a_move_ignores_a_backup_at_the_old_address`.

**Cost.** Every move of an only store, or of all the stores at once, stops searches and commits to indexed tables until the nodes are restarted with the new addresses.
