# `snapdex.scan` could not be stopped while it printed

Harm: hang
State: fixed

**How it showed.** A scan with a `min_doc_count` of 0 below 5,000 buckets, over 100,000 values, was cancelled by `statement_timeout`. It went on using a core of the store, and each such statement took another.
The same request as a search stopped at its timeout, when its client left, and at `--request-memory`.

**Cause.** The oracle checked for cancellation and charged its memory only while it read rows. But it orders every value in every bucket afterwards, and builds the whole response before it checks its size.

**Fix.** It also checks for each value that it orders, and for each bucket and aggregation that it prints.

**Test.** `a_scan_can_be_stopped_while_it_orders_empty_buckets`, and `a_scan_is_charged`.

**Cost.** A scan whose response does not fit `--session-memory` is now refused with 53000.
