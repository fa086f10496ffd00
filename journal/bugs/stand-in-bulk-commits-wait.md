# On the stand-in, a large commit delays other bulk commits

Harm: hang
State: open

**How it showed.** While a store wrote an `UPDATE` of three million rows, a commit of 20,000 other rows took 3 to 10 s, on a busy machine. It does not fail, and commits of up to 500 changes go on.

**Cause.** A commit of over 500 changes reserves a position after those that are already reserved, and the rows of such commits are written in that order.

**Fix.** None yet. It could reserve a position within the gap before a much larger commit, as long as enough of that gap is left for small ones. That needs a new operation in the log, because old logs must give the same positions as before.

**Test.** `bulk_commits_wait_for_a_large_one_on_stand_in` in `tests/known-issues`.

**Cost.** None.
