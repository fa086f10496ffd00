# A store that had not heard of a loss did not give way to the latest folder

Harm: hang
State: fixed
Found by: a reviewer of the tests, by reading

**How it showed.** Two stores were rolled back by snapshots, and the loss was reported while one of the three was down or slow. The operator put another's latest folder back. The database then took no sessions,
and `snapdex accept-loss` was refused, until the operator emptied folders by hand. `the_latest_folder_of_one_store_undoes_a_rollback_of_two` could meet this by chance.

**Cause.** A store knows of a loss only from its own committed log, and a majority is enough to commit the note. The store that was behind took itself for sound, and no leader was left to tell it otherwise.
If the store that knew had heard from it, that one waited for it for ever. If not, that one [gave way](latest-folder-outvoted-after-a-rollback.md) alone, and left two sound histories with one store each.

**Fix.** A store that knows of no loss gives way on the word of a peer of its own history that would give way itself, and has committed at least as much. It would have done the same after catching up with that peer.
One that has committed more stays, since it may have accepted the loss. And nobody gives way for a loss until every store has greeted it within the last 1.5 s, so the store that is behind goes first.

Reporting the loss only once every store had saved the note was considered. But commits must stop while a store is down too, and the operator must be told why.

**Test.** `a_store_that_never_heard_of_the_loss_gives_way_to_the_latest_folder_too` in `tests/suite/store_histories.rs`, and four tests in the consensus crate's `simulation/restores.rs`, one of them with five members.
The model has the rule for three members (`a_rollback_that_each_learns_of`), with saved commit indexes and old greetings, and loses a commit without the comparison of commit indexes. It checks safety only, and leaves out the wait for every store, which only rules histories out.

**Cost.** The rolled-back stores do not give way while any store is down. Start one whose folder is lost with an empty folder.
If the only folders that had the note are lost too, nothing shows which history lacks commits, and the status asks the operator to choose.
