# The connector's rebuilds waited for writers that did not concern them

Harm: hang
State: partly fixed
Found by: an independent tester of clients (a model)

**How it showed.** After `ALTER TYPE … ADD VALUE`, searches were refused until an open seller ended. After `ATTACH` of a partition with rows, they were refused until a writer of an unrelated table ended. The last release answered at once.

**Cause.** Both waits were the price of fixes for wrong answers. A label can be added, written and renamed between two looks at the catalogue, which then shows only an addition. A writer whose cursor has failed keeps its rows and loses its lock, so nothing outside its session shows which tables it wrote.

**Fix.** `snapdex.cached` keeps the writers that were open when each label was first seen. The build no longer waits after an addition. Instead the decoder checks those writers' values, and a commit with any label but an older one makes the index stale.

For a new leaf, the connector builds a unique index with `WHERE false`, and rolls it back. That scan waits for the writer of any uncommitted row, so its success shows that there is none. It takes a `SHARE` lock, and no scan in plain SQL sees such rows without one. So it is limited to 1 GiB and 2 s, and a larger leaf still waits.

**Test.** `managed::open_transactions::a_new_label_waits_for_no_writer_and_keeps_no_former_name` and `a_new_partition_waits_for_its_own_writers_and_for_no_others`. `attaching_a_large_partition_stops_searches_until_an_unrelated_writer_ends` in `tests/known-issues` is expected to fail.

**Cost.** A writer that was open at the addition and uses the new label costs a second rebuild. The scan holds up the leaf's writes, but only if some writer has stayed open for a second.
