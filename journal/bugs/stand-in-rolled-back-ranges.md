# The stand-in had no limit on a transaction's rolled-back ranges

Harm: hang
State: fixed

**How it showed.** It was found by reading: about 30 million ranges would make a record of the feed larger than a frame may be.

**Cause.** Only PostgreSQL's backend checked the list's length.

**Fix.** The limit of a million is now with the list, and the link checks it before each change.

**Test.** `a_writer_with_too_many_rolled_back_ranges_can_change_nothing_more`.

**Cost.** Such a transaction must be split.
