# The connector did not notice `SET ACCESS METHOD`

Harm: wrong answer
State: partly fixed
Found by: an independent review of the known issues (a model)

**How it showed.** An indexed table was given another access method, and its index went on serving. That method was an alias of heap, so the answers stayed right. One whose writes are not decoded would have made them wrong.

**Cause.** Only a build looked at the method.

**Fix.** A leaf's method is part of its table's fingerprint, unless it is heap, so existing fingerprints still match. A change that is undone before the connector looks leaves only a new file, as `VACUUM FULL` does. To count that would cost a rebuild for every rewrite, so it is [a limit](../../docs/limits.md#changes-that-snapdex-cannot-see).

**Test.** `managed::unreported_changes::another_access_method_stops_searches_until_the_table_is_a_heap_again`.

**Cost.** None.
