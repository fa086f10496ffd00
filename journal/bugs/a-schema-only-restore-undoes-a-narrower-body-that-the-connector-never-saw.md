# With the connector, a `--schema-only` restore undoes a narrower body that was given while the connector was down

Harm: security
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the index lacks `email`, or asks for a body. Got: it shows `email` again, and nothing says that a body was undone.

**Cause,** as read from the code or the manual. The body was only in the tables that the restore empties.

**Test.** [`a_schema_only_restore_undoes_a_narrower_body_that_the_connector_never_saw`](../../tests/known-issues/connector/a_schema_only_restore_undoes_a_narrower_body_that_the_connector_never_saw.py) has the steps, and is expected to fail.
