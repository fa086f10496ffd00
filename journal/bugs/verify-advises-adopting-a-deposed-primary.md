# `verify` advised adopting a deposed primary

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Following the advice gave up every commit since the failover.

**Cause.** A deposed server had the same message as one that had moved.

**Fix.** It names the server that the cluster follows, and says what an adoption would give up.

**Test.** `a_primary_that_has_heard_of_its_replacement_stays_deposed`.
