# An index build beside a large commit stopped all other commits

Harm: hang
State: fixed

**How it showed.** `a_build_beside_a_large_commit_stops_other_commits`.

**Cause.** The build published every large commit at once, so their remaining rows were applied in one step.

**Fix.** It waits until their rows have been written between other commits, and publishes them then.

**Test.** `the_last_large_commit_is_written_last_and_publishes_the_others` checks what the build relies on. No test measures the stall itself.

**Cost.** A build logs up to one more entry.
