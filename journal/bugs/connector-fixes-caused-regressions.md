# The connector's stored definitions and held names caused regressions

Harm: wrong answer, leak, outages
State: partly fixed
Found by: an independent tester of the fixes (a model)

| what showed | cause | fix | test |
|---|---|---|---|
| Loading an old table's archive put its rows into a live alias. | A dropped table's definition was kept for ever. | It goes after a minute without such a table, or once another index takes one of its names. | `an_archived_table_does_not_rejoin_an_alias_that_another_has_taken` |
| After an upgrade, a body that had failed was served, and showed a hidden column. | The migration accepted the latest request. | It accepts only the one that the generation was built for. | `an_upgrade_defines_a_restored_index_and_accepts_no_body_that_has_failed` |
| An index that had once been restored was lost at a rename after the upgrade. | The migration skipped it. | It takes the columns from the generation. | the same |
| After a migration, mending a row did not bring the index back. | It fell back on a body that no longer fitted. | A row's fault refuses a body only while the index serves. | `a_stale_index_gets_its_new_body_once_a_row_is_mended` |
| Rebuilds in one schema waited for each other, and failed. | Each held the schema's name. | Only DDL holds it. | `a_schema_cannot_be_swapped_under_the_connectors_ddl` |
| An open report held up the upgrade, and every `snapdex.snapshot()` behind it. | `ALTER TABLE` waited without limit. | [No released table is altered.](connector-upgrade-altered-released-objects.md) | `an_upgrade_waits_for_no_open_transaction` |

An earlier release's dump also needed its body again if a column before a mapped one had been replaced under its own name. Such a name moves to the end, and the others are now accepted.
The refusal stays only where two names have changed places and the body fits both columns' types, since a swap of names gives the very same dump. `an_old_dump_is_built_although_an_unmapped_column_had_been_replaced` tests both.
