# The connector's rebuilds wait for writers that may not concern them

Harm: hang
State: open
Found by: an independent tester of clients (a model)

**How it showed.** After `ALTER TYPE … ADD VALUE`, searches were refused until an open seller ended. After `ATTACH` of a partition with rows, they were refused until a writer of an unrelated table ended. The last release answered at once.

**Cause.** Both waits are the price of fixes for wrong answers. A label can be added, written and renamed between two looks at the catalogue, which then shows only an addition. A writer whose cursor has failed keeps its rows and loses its lock, so nothing outside its session shows which tables it wrote.

**Fix.** None yet. For labels, the connector could instead check each decoded value of those writers against the labels that have not changed, and rebuild only if one differs. That needs state that survives its restart.

**Test.** `adding_a_label_stops_searches_until_a_seller_commits` and `attaching_a_partition_stops_searches_until_an_unrelated_writer_ends` in `tests/known-issues` are expected to fail.
