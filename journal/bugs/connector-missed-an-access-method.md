# The connector did not notice `SET ACCESS METHOD`

Harm: wrong answer
State: fixed
Found by: an independent review of the known issues (a model)

**How it showed.** An indexed table was given another access method, and its index went on serving. That method was an alias of heap, so the answers stayed right. One whose writes are not decoded would have made them wrong.

**Cause.** Only a build looked at the method.

**Fix.** A leaf's method is part of its table's fingerprint, unless it is heap, so existing fingerprints still match. A change that was undone before the connector looked was at first left as a limit. An independent tester (a model) then lost 50 rows for good that way, with a method whose inserts are not decoded. Such a passage leaves a new TOAST table, or else only a new file. So where any method has another handler than heap's, the fingerprint has that too. Only a method that is also dropped at once is still [missed](../../docs/limits.md#changes-that-snapdex-cannot-see).

**Test.** `managed::unreported_changes::another_access_method_stops_searches_until_the_table_is_a_heap_again`, and `a_table_that_has_passed_through_another_access_method_is_indexed_again` beside it.

**Cost.** In such a database, a rebuild at the upgrade, after each rewrite by `ALTER TABLE`, and after `VACUUM FULL` of a table without a TOAST table. Elsewhere, none.
