# With the connector, a `--schema-only` restore undid a narrower body

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** A body that took `email` out was committed while the connector was down. After the restore of an earlier schema, new rows showed `email`.

**Cause.** The body was only in the tables that the restore empties, and the connector went by the copy in its folder.

**Fix.** That copy now gives an index only its names and settings, and the index asks for a body with `mappings`. The trigger `snapdex_body`, which carried bodies in dumps, is no longer made. [The proofs that we considered](../marks-forbid-and-never-redirect.md#the-connectors-folder) all had gaps.

**Test.** `managed::restores::a_schema_only_restore_brings_back_no_field_that_a_later_body_took_out`.

**Cost.** Every such restore over a whole database needs one call for each index, even if the dump is fresh.
