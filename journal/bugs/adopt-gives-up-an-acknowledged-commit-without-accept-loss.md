# `adopt` without `--accept-loss` takes a server that lacks the last 100 ms of commits

Harm: lost commit
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: `adopt` is refused, since the copy lacks a commit that the nodes have. Got: it succeeds, the row is gone, and health turns green.

**Cause,** as read from the code or the manual. The only test of lacking commits is the map's floor. That is raised every 100 ms, after commits are acknowledged.

**Fix, in part.** While an index was stale, commits of any age were given up. Those now raise the floor too (`a_commit_beside_a_stale_index_raises_the_floor`).

**Left to try.** A commit's second confirmation could carry its floor, with each voter keeping the highest. An adoption would first have the voters stop confirming, and then ask them all. Asking the replicas is not enough, since they cannot tell a writer that committed unheard from one that a crash ended.

**Test.** [`adopt_gives_up_an_acknowledged_commit_without_accept_loss`](../../tests/known-issues/standbys/adopt_gives_up_an_acknowledged_commit_without_accept_loss.py) has the steps, and is expected to fail.
