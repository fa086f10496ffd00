# `snapdex.scan` took gigabytes of a store's memory

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_scan_exhausts_memory`.

**Cause.** Nothing that it held was charged.

**Fix.** Its threads charge what they allocate to `--session-memory`, and it fails with 53000.

**Test.** `a_scan_is_charged`.

**Cost.** A scan that holds more than half of the free part of that budget is refused.
