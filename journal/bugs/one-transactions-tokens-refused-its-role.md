# One transaction's tokens refused its role's other sessions

Harm: outage
State: fixed
Found by: an independent tester of the clients (a model)

After a batch of 60,000 searches in an open transaction, another session's first search got 53000.

**Cause.** Under the connector, tokens were limited only by role.

**Fix.** The first 16 tokens at each state of a transaction's edits are always opened.

**Test.** `managed::snapshots::one_transactions_tokens_leave_room_for_its_roles_other_sessions`.

**Cost.** Those can pass the limit of 128 MiB. The server's lock table bounds them.
