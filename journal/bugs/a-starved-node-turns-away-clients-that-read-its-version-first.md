# A starved node's 503 on `GET /` turns away clients that read its version first, and fails liveness checks

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: a new client's searches are answered, as an old client's are. Got: `GET /` is 503, so the new client sends no search for as long as the node is starved.

**Cause,** as read from the code or the manual. `GET /` also serves as the check of readiness.

**Test.** [`a_starved_node_turns_away_clients_that_read_its_version_first`](../../tests/known-issues/nodes/a_starved_node_turns_away_clients_that_read_its_version_first.py) has the steps, and is expected to fail.
