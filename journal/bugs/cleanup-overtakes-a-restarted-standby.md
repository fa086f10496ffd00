# Cleanup overtook a lagging standby that restarted

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** New snapshots got 72000.

**Cause.** A report without a place in the feed was taken to need nothing.

**Fix.** The primary keeps the furthest needs that a standby has reported, within the same two minutes.

**Test.** `a_standby_that_has_restarted_keeps_its_needs_until_it_has_caught_up`.
