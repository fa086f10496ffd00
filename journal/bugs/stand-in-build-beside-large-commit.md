# An index build beside a large commit stopped all other commits

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_build_beside_a_large_commit_stops_other_commits`.

**Cause.** The build published every large commit at once, so their remaining rows were applied in one step.

**Fix.** It waits until their rows have been written between other commits, and publishes them then.

**Test.** `other_commits_go_on_while_a_build_waits_for_the_large_ones`.

**Cost.** A build logs up to one more entry.
