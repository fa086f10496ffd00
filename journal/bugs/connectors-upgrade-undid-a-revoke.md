# The connector's upgrade undid a `REVOKE`

Harm: security
State: fixed
Found by: an independent tester (a model), by reading

**How it showed.** Each upgrade granted every public function to `PUBLIC` again, and `alter_index` let a role past a `REVOKE` of `rebuild_index`.

**Cause.** The script granted the whole list, and `alter_index` checked only who owned the table.

**Fix.** The script first notes which of the users' functions have been revoked. `alter_index` needs `EXECUTE` on `rebuild_index(text, text)`.

**Test.** `upgrade::connector_schema::an_upgrade_keeps_a_revoked_function_revoked`.

**Cost.** None.
