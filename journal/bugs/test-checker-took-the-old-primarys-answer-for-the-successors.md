# The checker took the old primary's answers for its successor's

Harm: test fault
State: fixed
Found by: `check-promises --patroni`, with seed 1300003 on PostgreSQL 15

**How it showed.** For 2.4 s, 407 searches over HTTP lacked a commit that a `SELECT` on the promoted standby had shown. The checker reported `Fresh`.

**Cause.** The commit was waiting for its synchronous standbys, which had it but could not reply. So it was never acknowledged, and was not visible on the old primary. The logs show that the last of those searches began 14 ms before the map granted the successor its epoch, and until then the old primary is the database. The checker allows that, but knew an answer for the old primary's only by a commit that the successor lacks. Here the successor had more.

**Fix.** Until the successor's first commit, a node's answer also counts as the old primary's if it lacks a commit that the successor began with. It is then checked in that history. The saved record now passes.

**Test.** `a_node_may_lack_what_only_the_successor_shows_until_that_has_committed_and_no_longer`.
