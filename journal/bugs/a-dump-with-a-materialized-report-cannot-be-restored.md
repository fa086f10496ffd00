# A full dump with a materialized view over a search cannot be restored

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: both restores succeed, and the report has its rows. Or else CREATE MATERIALIZED VIEW is refused. Got: the dump's `REFRESH MATERIALIZED VIEW` fails, since the restored index has not been built yet. The first restore is rolled back whole, and the second stops there. The error can be "no such index [products]; create it with snapdex.create_index", though the dump has the index. Nothing shows before the day of the restore.

**Cause,** as read from the code or the manual. The refresh comes before the background build, which in one transaction cannot begin at all.

**Test.** [`a_dump_with_a_materialized_report_cannot_be_restored`](../../tests/known-issues/operations/a_dump_with_a_materialized_report_cannot_be_restored.py) has the steps, and is expected to fail.
