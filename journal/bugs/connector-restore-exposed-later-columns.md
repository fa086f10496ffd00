# Under the connector, a restore exposed columns that were added later

Harm: leak
State: fixed
Found by: an independent tester of the connector (a model)

After a restore or `pg_upgrade`, hits had `password_hash`, which had been added after the mapping was inferred.

**Cause.** The columns of that time were kept by number. A restored table has other numbers, so the list was thrown away, and the mapping was inferred from all columns.

**Fix.** A [definition](../connector-definitions.md) has the columns that it may read, and finds them again by name and place.

**Test.** `managed::definitions::a_restored_dump_has_the_columns_that_the_index_had`. `upgrade::connector_schema` covers the earlier release's schema and dumps.

**Cost.** None.
