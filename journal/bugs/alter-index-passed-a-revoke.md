# `alter_index` let a role past an earlier `REVOKE`

Harm: open door
State: fixed in the extension
Found by: an independent tester (a model)

**How it showed.** An operator had revoked the functions that manage indexes. After an upgrade, a table's owner gave its index the alias that shoppers search.

**Cause.** The upgrade created the new function for `PUBLIC`. Default privileges could also withhold the forms for JSON from a role that had been granted the form for `text`.

**Fix.** `alter_index` needs the right to call `rebuild_index(text, text)`, of whose work it does a part. That holds without `ALTER EXTENSION`. Version 0.5.0 grants the forms for JSON to `PUBLIC`, since each checks the form for `text`.

**Test.** `revoking_rebuild_index_covers_alter_index` and `granting_a_function_covers_every_type_of_body`.

**Cost.** A role can no longer have `alter_index` without `rebuild_index`.
