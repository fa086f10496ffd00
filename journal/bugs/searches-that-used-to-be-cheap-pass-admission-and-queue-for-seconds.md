# In an overload, searches that used to be cheap pass admission control, and queue for seconds

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: from 20 s on at the latest, most are refused at once, and the rest are answered promptly. Got: accepted searches take 3 s throughout, against 0.3 s. Each is remembered as cheap until it has succeeded again, so admission control spares it.

**Cause,** as read from the code or the manual. A query's last cost never ages, and is corrected only when that query succeeds.

**Test.** [`searches_that_used_to_be_cheap_pass_admission_and_queue_for_seconds`](../../tests/known-issues/nodes/searches_that_used_to_be_cheap_pass_admission_and_queue_for_seconds.py) has the steps, and is expected to fail.
