# Stores that are rolled back by snapshots can lose commits silently

Harm: lost commit
State: partly fixed

**How it showed.** A majority of the stores is rolled back by snapshots of their file systems or disks, and any other store was behind. The nodes restart too, or had not read the later commits. The database goes on without those commits, and health is green.

**Cause.** A snapshot restores every byte and every birth time, so a store cannot tell. The nodes are the only witnesses, and a node that had no replica forgot at each restart how far it had read the feed. A first fix made it
save its place, but a place in an incarnation that began after the snapshots was ignored, since a disk from an abandoned history or from a copy of the cluster shows the same.

**Fix.** A node keeps a bookmark from the database, which says whose place it is. A copy of the cluster has another id, and a history that was abandoned lacks the nonce of the restore that abandoned it. Any other place that the database
lacks stops commits until `snapdex accept-loss`, even if a single node shows it. A node gives up its bookmark only after the leader has checked it and has logged any loss. The stores remember their incarnations, so
a node that comes back much later is still understood. After a start, commits wait up to 5 s for half of the nodes. A node saves a new bookmark at once after a quiet time, and otherwise every 0.5 s, where it was 2 s.

A file by file copy of a running store, written over its folder, also passed for the original if the store had stopped within 2 s of the copy. Now `cp -a` replaces the birthmark because it has a second name, and `rsync` because each write changes its modification time.

A node that gets SIGTERM now saves how far it has read, so stopping a cluster before a rollback no longer loses the evidence of its last 0.5 s.

Snapshots that were started at other addresses went unnoticed, since the database took a new id and ignored the bookmarks of the old one. The new id now holds half of the old, so every store can tell a bookmark from before
the move, which counts, from one of a copy, which does not.

These cases remain:

- No node has a trace of the commits: the nodes were down or cut off, crashed within 0.5 s, or were rolled back too. Every disk is then as it would be had the commits never been made, so no
  rule that reads the disks can refuse this and allow an ordinary restart. Only waiting for more disks before each acknowledgement would help. Commits would then stop while the nodes are down, and those disks can be rolled back too.
  Saving more often would only narrow the 0.5 s, since the acknowledgement does not wait for it.
- Commits are taken from 5 s after a start until a node that has the evidence is up. The loss is then reported, and further commits are refused. To wait without limit would make tables that have no index depend on the nodes.
- The snapshots are started at other addresses, and the nodes are not given those. That is a copy of the cluster, which the nodes rightly keep away from.
- The snapshots are from before an earlier move of the database. The nodes' bookmarks then look just like those from a copy of the cluster, which must never stop the original.
  A bookmark is ignored too if the database has moved twice since, with no node to see it in between. An id has room for only one earlier id.
- A file by file copy of a running store, which is no backup, is written back by a tool that overwrites every file in place, such as `cp -r`, `rsync --inplace` or `rsync --checksum`. It then counts as a snapshot, which the nodes notice.
  To notice it in the store, some file would have to be made anew or renamed before each acknowledgement. That was rejected without being built: with fsyncs it triples those of a commit, and either way a name keeps vanishing under `du`, `tar` and `chown -R`.

Where the evidence cannot be told from a loss, commits are refused: a node's disk from a clone that ran at the same addresses on another network, a copy of the cluster whose nodes' snapshots are later than its stores', or the folders from before a restore being put back.

**Test.** In `tests/suite/store_histories.rs`: `a_node_that_restarts_still_shows_a_rollback_of_a_table_without_an_index`, `a_node_shows_a_rollback_to_before_the_incarnation_that_it_has_read`,
`a_node_that_is_terminated_saves_how_far_it_has_read`, `a_node_shows_a_rollback_although_the_database_has_moved_too`, `commits_wait_a_while_for_the_nodes_and_one_that_comes_later_still_shows_the_loss` and `a_bookmark_from_before_a_restore_or_from_another_cluster_stops_no_commit`. The unit tests of `ancestry.rs`, and the consensus crate's `tests/birthmark.rs`.
The first remaining case is shown by `tests/known-issues/fault-model/snapshots_roll_back_a_commit_that_no_node_has_read.py`, which is expected to fail.

**Cost.** One request and two fsyncs on each node every 0.5 s while the feed moves, for which nothing waits, and one request a second otherwise. The first commit after the stores have started waits for half of the nodes, for up to 5 s.
A node takes two fsyncs longer to end on SIGTERM, and at most 10 s. Two system calls for each batch of a store's log. A new request, and up to 60 kB more in a store's checkpoint.

**Later.** The map now [records which stores it follows](../stand-in-and-the-epoch.md). Its floor shows a loss too. What remains [cannot be noticed](../what-no-rule-can-notice.md).
