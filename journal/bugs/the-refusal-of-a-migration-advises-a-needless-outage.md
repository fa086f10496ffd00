# The refusal of a migration advises `drop_index`, where `rebuild_index` would avoid an outage

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the refusals name that way. Got: they, and the manual, say only "call snapdex.drop_index first, and create it again afterwards". Done as three statements, that discards the definition, and a shop gets 404 until the new build ends. Done in one transaction, it locks out the table's readers and writers for the whole build.

**Cause,** as read from the code or the manual. `refuse_change_of` has one advice for all problems.

**Test.** [`the_refusal_of_a_migration_advises_a_needless_outage`](../../tests/known-issues/ddl/the_refusal_of_a_migration_advises_a_needless_outage.py) has the steps, and is expected to fail.
