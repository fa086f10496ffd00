# One transaction's searches get its role's other sessions refused, under the connector

Harm: hang
State: open
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** After a batch of 60,000 searches, another session's first got 53000.

**Cause.** Each search holds a token until its transaction ends, and `Tokens::hold` has neither the extension's limit for a transaction nor its guaranteed few.

**Fix.** None yet.

**Test.** `a_batch_of_searches_refuses_its_roles_other_sessions` in `tests/known-issues` is expected to fail.
