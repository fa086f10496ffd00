# `adopt` without `--accept-loss` takes a server that lacks the last 100 ms of commits

Harm: lost commit
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: `adopt` is refused, since the copy lacks a commit that the nodes have. Got: it succeeds, the row is gone, and health turns green.

**Cause,** as read from the code or the manual. The only test of lacking commits is the map's floor. That is raised every 100 ms, after commits are acknowledged.

**Fix, in part.** While an index was stale, commits of any age were given up. Those now raise the floor too.

**Test.** [`adopt_gives_up_an_acknowledged_commit_without_accept_loss`](../../tests/known-issues/standbys/adopt_gives_up_an_acknowledged_commit_without_accept_loss.py) has the steps, and is expected to fail.
