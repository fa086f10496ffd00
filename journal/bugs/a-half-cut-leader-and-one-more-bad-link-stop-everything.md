# A half-cut leader and one more bad link stopped all commits

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** Two of three nodes could not reach the database, and one of those could not reach the third node either. It went on leading its shards, so every commit failed for as long as the links were bad.

**Cause.** A leader handed over only to a fitter follower that it reached. The one that it reached was cut off too.

**Fix.** Of two members that are both cut off, the one with fewer silent peers is the fitter. It then hands over again. Commits resume after 7 s.

**Test.** `leadership_reaches_the_only_fit_member_through_one_that_is_cut_off_too`.

**Cost.** While the database is down, a broken link between two nodes can move leadership for nothing. The count is of all peers, so in a larger cluster a follower with other broken links may still be passed over.
