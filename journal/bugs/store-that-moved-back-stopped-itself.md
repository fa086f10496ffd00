# A store that moved back to an earlier address stopped itself

Harm: hang
State: fixed
Found by: an independent tester of the fix for [backups at old addresses](backups-at-old-addresses-took-the-nodes.md), which caused it

**How it showed.** A store moved back with its own, current folder, and ended with "this folder may be out of date". That happened if another store was down for 10 s, if the other two had once moved together,
if it had not been told that another had moved, or if it was killed just after its start. With a second store down, nothing could commit until an operator acted.

**Cause.** Such a store is let back only by a majority of the others, and gave up after 10 s. Two stores that had moved together counted for nobody until they restarted. It received no announcements, so it did not learn of other moves.
And it saved its new address before its return, so after a crash it looked like a folder that had been left behind.

**Fix.** It waits for as long as it takes, and says so in its log. It counts any store that has caught up, looks for the others where the record of moves has them, and saves its address only after its return.
It still ends if its name answers elsewhere, or if so many stores return at once that no majority can let them back.

**Test.** In `tests/suite/addresses.rs`: `a_store_moves_back_after_the_others_have_moved_together`, `a_store_moves_back_without_being_told_that_another_has_moved` and `a_store_that_moves_back_waits_for_one_that_is_down_and_may_restart_meanwhile`.

**Cost.** The exchange of records has one more field. While another of three stores is down, the store that moves back does not vote, so nothing commits until that one is up or this one is started at another address.
If that one comes back empty or at another address, [the two wait for each other](store-that-moves-back-waits-for-one-that-needs-it.md).
