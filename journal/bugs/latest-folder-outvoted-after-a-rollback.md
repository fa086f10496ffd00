# Stores that knew they had lost commits outvoted the only log that had them

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** Two stores were rolled back by snapshots, and the nodes reported the loss. The operator moved the latest folder of one back, as the status said. That store set the folder's files aside in `abandoned/`,
and the status did not change. After `snapdex accept-loss` none of the 20 commits was there, and health was green.

**Cause.** The loss can be found only by a leader, so the rolled-back stores have a history of their own by then, and a majority for it. The comparison of histories knew nothing of the loss. A partner that held a promise condemned the folder in the same way.

**Fix.** Each greeting says whether the store knows that commits are missing, or is still replaying its log. Neither kind outvotes anybody. Stores that lack commits give way themselves, to a log that has all of their commits and acceptances,
and `snapdex accept-loss` then goes on from it. The command is still needed: nothing shows that the folder is the latest, and replicas may have read the feed that is given up.

If each history has commits that the other lacks, both are kept. The status names the store and says how to choose, and the command is refused until the operator has.
A latest folder that comes back before any node has shown the loss cannot be told from an abandoned one, and is still set aside. The report of the loss says how to use its files.

**Test.** In `tests/suite/store_histories.rs`: `the_latest_folder_of_one_store_undoes_a_rollback_of_two`, `an_operator_chooses_between_a_latest_folder_and_commits_since_the_rollback` and
`a_latest_folder_that_was_set_aside_before_the_loss_was_found_can_be_moved_back`. Three more in the consensus crate's `simulation/restores.rs`. The model has the rule with two safeguards (`a_rollback`), and needs both.

**Later.** `snapdex accept-loss` still went on without the commits in `abandoned/`. It now asks each store for such folders, and is refused with the steps while there is one.
A note in the folder exempts it if its store gave way to a log with all its commits, or if the database has since logged an acceptance that the folder lacks. A folder without a note counts.
Moving the files back automatically was rejected: an unrelated folder would restart a store into a third history, on a command that is meant to end the wait.

**Cost.** The peer protocol's version is 12, and a store's checkpoint has one more number, which an older one may lack. A store of another history gives way only once its peers have replayed their logs, which [a damaged checkpoint can prevent](damaged-checkpoint-outvoted-nobody.md).
From the moment the latest folder is back until the command, the stores take no sessions, where they used to allow reads.
