# After a column's `n_distinct` was set, a full dump restored a stale index

Harm: outage
State: fixed
Found by: an independent tester (a model)

**How it showed.** Nothing showed until the restore, whose index needed a body.

**Cause.** That option held the column's mark.

**Fix.** The change is undone, with a notice. `ANALYZE` never read that option there. With the extension, a full dump of cb9dfb1e that lacks a mark is built too.

**Test.** `managed::column_marks::written_once::an_estimate_replaces_no_mark_until_the_index_is_dropped`, and `upgrades::an_upgrade_mends_the_extensions_marks_and_records_its_views`.
