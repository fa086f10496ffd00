# A namesake that gets a mark while the connector is down is shown after a restore

Harm: leak
State: open
Found by: a developer (a model), while changing the rule for restores

**How it showed.** While no connector runs, a mapped column is dropped, a private one gets its name, an older schema file is run over the table, and the table is dumped and restored. The index is then built from the private column.

**Cause.** The file gives the new column the dropped one's mark. Nothing undoes that before the dump.

**Fix.** None is possible without an event trigger, which a managed database may forbid. The dump's schema is byte for byte that of a dump which must be accepted, and the table that could tell is gone when the connector returns. Any step that the connector sees prevents it.

**Test.** [`a_namesake_that_gets_a_mark_while_the_connector_is_down_is_shown_after_a_restore`](../../tests/known-issues/connector/a_namesake_that_gets_a_mark_while_the_connector_is_down_is_shown_after_a_restore.py) is expected to fail.
