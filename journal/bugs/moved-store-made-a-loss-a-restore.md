# A store that had once been started on a copy made the loss of the other two look like a restore

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** One store's folder was moved to another disk while no commits ran, and it caught up. It was then paused, 20 commits were acknowledged, and the other two came back with backups.
The database went on without the 20 commits, took new ones, and was green.

**Cause.** The stores of a restore recover one after another, so one that has recovered must still count as a copy for the rest. It said so for as long as its log had not grown, to anybody, and even if there had been no restore.
"Every folder is a copy" was then true, and the acceptance that a restore logs explained the nodes' bookmarks away. A store that was cut off just after a real restore did the same to a later loss.

**Fix.** A store that has recovered counts as a copy only if it found every folder to be one, and only for the boots of its peers that were running then. To any other it is whole.
This only takes a way to recover away, so the model of the rejoin rule, in which no member waits after a loss, covers it as before.

**Test.** `a_copy_that_has_caught_up_does_not_make_a_later_loss_a_restore` and `a_member_that_has_heard_nothing_since_a_restore_does_not_make_a_later_loss_another` in `consensus`.

**Cost.** If two stores crash during a restore, after the third has recovered, they always need `snapdex accept-loss`. Before, they needed it only once the third's log had grown.
