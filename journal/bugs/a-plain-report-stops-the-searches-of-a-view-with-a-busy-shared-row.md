# While a long statement runs, or a standby is down, the searches of a view with a busy shared row all time out, and its disks fill

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the shopper's searches go on. Got: they time out, and the node's folder grows by a copy of all the documents for each commit.

**Cause,** as read from the code or the manual. Commits are assembled together only if no position between them is kept. Here every position is, so all the documents are made and stored again for each commit.

**Test.** [`a_plain_report_stops_the_searches_of_a_view_with_a_busy_shared_row`](../../tests/known-issues/nodes/a_plain_report_stops_the_searches_of_a_view_with_a_busy_shared_row.py) has the steps, and is expected to fail.
