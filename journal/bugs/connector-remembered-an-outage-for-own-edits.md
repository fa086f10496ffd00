# A transaction's search of its edits still failed after an outage

Harm: refusal
State: fixed
Found by: an independent tester of the clients (a model)

Under green health, each retry got the outage's error.

**Cause.** The first outcome of sending the edits was kept.

**Fix.** They are sent again after a passing error.

**Test.** `managed::outages::edits_that_an_outage_kept_from_the_shards_are_sent_again`.

**Cost.** None.
