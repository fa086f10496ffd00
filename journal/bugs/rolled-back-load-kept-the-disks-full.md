# A rolled-back load kept the disks full

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A transaction filled the disks and was rolled back. Its versions stayed unresolved, and every later commit failed, on an empty table.

**Cause.** An abort travelled only in the stream, and a replica on a low disk took nothing from that.

**Fix.** Rows are refused before replicas abstain ([the disk budget](../disk-budget.md)), so the abort usually passes. If a replica abstains all the same, the link tells it of the abort directly. At first that left out [writers that had searched](searched-load-kept-the-disks-full.md).

**Test.** `a_rollback_frees_its_space_although_every_replica_abstains` and `a_load_that_does_not_fit_is_refused_while_small_commits_go_on` in `tests/suite/small_disks`.

**Cost.** While a disk is short, the link asks every node for its report three times as often.
