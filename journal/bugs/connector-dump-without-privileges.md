# With the connector, a dump without privileges stopped the writes of other roles

Harm: outage
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** After the restore of a `pg_dump --no-acl`, the triggers failed with 42501.

**Cause.** The grants were made only if the schema's comment was of another version.

**Fix.** The schema is also installed again if it lacks its grants.

**Test.** `managed::restores::a_dump_without_a_table_and_without_privileges_restores_the_other_index`.

**Cost.** None.
