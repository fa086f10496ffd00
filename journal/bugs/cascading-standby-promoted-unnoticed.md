# The connector does not notice the promotion of a cascading standby

Harm: wrong answer
State: open
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A search without a token found a row that the promoted server had deleted.

**Cause.** The primary shows only the standbys that stream from it directly.

**Fix.** None yet.

**Test.** `a_cascading_standby_is_promoted_unnoticed` in `tests/known-issues` is expected to fail.
