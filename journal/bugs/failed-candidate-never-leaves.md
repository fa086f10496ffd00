# A node whose disk failed as it stood for election was never fully replaced

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `failed_disk_in_an_election_never_leaves`, moves stayed at `retiring`, and health stayed yellow.

**Cause.** A move waits until the leader of the highest reported term has no change pending. The failed node reported a term that had no leader.

**Fix.** The term of a node whose disk has failed is ignored. If that term has a leader, the members that elected it report it too.

**Test.** `placement::node_reports::tests::the_term_of_a_node_whose_disk_has_failed_unsettles_no_group`.

**Cost.** None.
