# One transaction that updated one row many times stopped other commits and searches

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After some 200,000 updates of one row in one transaction, other commits to the shard failed (`hot_row_stops_commits`), and searches of other indexes timed out (`hot_row_stops_other_indexes`).

**Cause.** Each side record guessed which version it would end as it arrived, which visited every earlier version of its key. So n updates took n²/2 steps, on threads that all of a node's replicas share.

**Fix.** The guess is gone. Each key is looked up once, at the commit or at the writer's search.

**Test.** `updating_one_row_many_times_costs_no_more_than_updating_many_rows`.

**Cost.** None.
