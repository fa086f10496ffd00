# Stores that moved in quick succession recorded none of their moves

Harm: wrong answer
State: fixed
Found by: an independent tester of the fix for [newcomers that unseated the live stores](newcomers-unseated-the-live-stores.md)

**How it showed.** Three stores were replaced at new addresses, each as soon as health was green, and the old machines were switched off. None of the moves was recorded.
When the live stores were later paused and backups were started at the old addresses, the nodes counted 0 rows of 3.

**Cause.** A store records its move only once a call to its old address has failed, which takes 2 s if that address is silent. Health can be green before then.
If the next store began to move in that gap, the first heard from the newcomer, and no longer counted the store of that name as its witness. Each then waited for the other, and the third for both.

**Fix.** A witness that had stopped already went on counting. It now does so too after its successor has spoken, until the successor's move is recorded.
So a store counts no witness that it would not have counted had the successor's messages been slower. The rule for a store that returns to an earlier address is unchanged.

A store that restarts before it has recorded its move still never records it, which is among the [remaining cases](backups-at-old-addresses-took-the-nodes.md).

**Test.** `a_move_is_recorded_although_a_witness_has_begun_to_move_too` in `protocol/identity/moves.rs`.

**Cost.** None.
