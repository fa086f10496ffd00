# `snapdex.scan` ran on long after it had been cancelled

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_cancelled_scan_runs_on`.

**Cause.** It looked for cancellation only every 16,384 rows.

**Fix.** It looks before each row, and after each new bucket.

**Test.** `an_abandoned_scan_stops_at_the_next_row`.

**Cost.** None.
