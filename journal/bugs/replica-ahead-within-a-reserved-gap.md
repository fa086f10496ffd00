# A backup taken during a large commit hid that an index was ahead of it

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After the restore the table had 1 row and the index counted 2, for good, with green health (`backup_during_a_large_commit_leaves_a_wrong_index`).

**Cause.** A replica noticed a restore only by having passed the position of the new incarnation's record. That record came after the reserved commit, and so beyond a replica that had applied forgotten commits in the gap.

**Fix.** A nonce is in force from the position after the last that earlier incarnations had reached, so the gap belongs to the new one. The database finds that such a replica's cursor is not in its feed, and the replica fails.

**Test.** `the_gap_before_an_inherited_large_commit_belongs_to_the_new_incarnation` in the store, `a_reader_of_another_history_gets_nothing_even_within_a_reserved_gap` in the link, and the guard `GapIsTakenOver` of the model.

**Cost.** None.
