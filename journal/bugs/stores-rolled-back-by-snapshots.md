# Stores that are rolled back by snapshots can lose commits silently

Harm: lost commit
State: partly fixed

**How it showed.** A majority of the stores is rolled back by snapshots of their file systems or disks, and any other store was behind. The nodes restart too, or had not read the later commits. The database goes on without those commits, and health is green.

**Cause.** A snapshot restores every byte and every birth time, so a store cannot tell. The nodes are the only witnesses, and a node that had no replica forgot at each restart how far it had read the feed.

**Fix.** A node saves its place in the feed every 2 s, and shows it to the database when it starts. These cases remain:

- No node has a trace of the commits: the nodes were down or cut off, restarted within those 2 s, or were rolled back too. Every disk is then as it would be had the commits never been made, so no
  rule that reads the disks can refuse this and allow an ordinary restart. Only waiting for more disks before each acknowledgement would help. Commits would then stop while the nodes are down, and those disks can be rolled back too.
- The stores began another incarnation after the snapshots, and no index that the database still has was read beyond them. A node's place is then in an incarnation of which the database has never heard, as it would be on a disk from a copy
  of the cluster. Comparing the places of several nodes, and the incarnations that led to them, could narrow this. That has not been tried.
- The database takes commits until a node that has the evidence is up.
- A file by file copy of a running store is written over its folder, and the store had stopped within 2 s of the copy, before it replaced `reach`. Such a copy is no backup. Replacing `reach` with every write would close this, for two more fsyncs each time.

**Test.** `a_node_that_restarts_still_shows_a_rollback_of_a_table_without_an_index`. The first remaining case is shown by `tests/known-issues/histories/snapshots_roll_back_a_commit_that_no_node_has_read.py`, which is expected to fail.

**Cost.** Two fsyncs on each node every 2 s while the feed moves, for which nothing waits, and one more read of the feed at a start.
