# `accept-loss` discarded the latest folder if its store was still starting

Harm: lost commit
State: fixed
Found by: an independent tester of [the fix that lets the latest folder undo a rollback](latest-folder-outvoted-after-a-rollback.md)

**How it showed.** After a rollback by snapshots, the operator put one store's latest folder back, started it, and ran `snapdex accept-loss` within a second. The command was taken, the folder's files were set aside, and health was green without the commits.

**Cause.** The command was refused only for a store that said that it might have the missing commits. A store says that only once it has replayed its log, and one that did not answer was ignored.

**Fix.** The command is refused until every store votes in the term of the leader that reports the loss.

**Test.** `a_loss_is_not_accepted_before_the_store_with_the_latest_folder_has_started` in `tests/suite/store_histories.rs`.

**Cost.** Commits stay refused until every store runs, if only with an empty folder. That was already so after most stores had lost their folders.
