# A data-only dump brought an old mapping back

Harm: security
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** A data-only dump was loaded after a column had been taken out of the index. The next full dump restored an index that showed it.

**Cause.** The load added a second row for the table, and a restore took the last.

**Fix.** When a restore commits rows of `snapdex.indexes`, each table is left with one. An index that exists keeps its own. Of two in an older dump, the later build's counts.

**Test.** `a_data_only_dump_does_not_bring_an_old_mapping_back`.

**Cost.** That commit waits for open transactions that have built or altered an index.
