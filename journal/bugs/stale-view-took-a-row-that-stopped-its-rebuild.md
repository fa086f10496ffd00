# A stale view took a row that stopped its rebuild

Harm: hang
State: fixed, unless the view changes while it is stale
Found by: earlier testing, which left it as a known issue of the last release

**How it showed.** While a view's index was stale, a row on which its expression divides by zero was accepted. Every rebuild then failed.

**Cause.** A stale view's expressions were never run, since the view might have been replaced and its functions dropped.

**Fix.** A writer finds the stale views in the catalogue, and runs their expressions if all that those use is still as it was at the build. A view that has changed since is not checked. Reading it afresh would make each writer lock all its tables.

**Test.** `a_stale_view_takes_no_row_that_would_stop_its_rebuild`. `a_view_replaced_while_stale_takes_a_row_that_stops_its_rebuild` in `tests/known-issues` is expected to fail.

**Cost.** While a view is stale, each writing transaction reads its identity once. A session's first write to a table asks the relay one more question.
