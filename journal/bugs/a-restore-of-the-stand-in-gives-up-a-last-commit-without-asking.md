# A restore of the stand-in gives up the last 100 ms of commits without asking

Harm: lost commit
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the status asks for `accept-loss`, or the row is there. Got: the row is gone, health is green, and nothing asks.

**Cause,** as read from the code or the manual. `watch_floor` goes only by the map's floor, which lags.

**Test.** [`a_restore_of_the_stand_in_gives_up_a_last_commit_without_asking`](../../tests/known-issues/recovery/a_restore_of_the_stand_in_gives_up_a_last_commit_without_asking.py) has the steps, and is expected to fail.
