# A second change of a view or of an enum's label in one transaction was missed

Harm: wrong answer
State: fixed
Found by: independent testers of views and of tables (models)

**How it showed.** After two `CREATE OR REPLACE VIEW` in one transaction, searches went on showing rows that the view hid. After two labels were swapped through a temporary name, the index kept that name for good.

**Cause.** The identity had the `xmin` of the view's rule and of each label, and a second update by one transaction leaves that as it was.

**Fix.** It has a checksum of the `xmin` and the contents. Triggers and partitions still go by `xmin` alone, since each command on those is refused or followed by itself.

**Test.** `every_change_in_one_transaction_is_followed`, `swapping_two_labels_leaves_no_temporary_one`, and `searches_agree_with_sql_during_random_migrations`. On 0a4003d0 the last fails with its first seed.

**Cost.** The upgrade rebuilds every view's index, and that of each table with a renamed label.
