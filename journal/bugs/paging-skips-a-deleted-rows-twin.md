# Paging several indexes skipped the twin of a deleted row

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to paging (a model)

**How it showed.** A job paged two tables with the same ids by `_id`, and deleted each row that it had handled. It saw only the first table. Also, the advised sort by `_index` and `_id` failed on its second page if the keys' types differed.

**Cause.** The refusal of ties looked for two rows with the values of `search_after`, and one had gone. Each index parsed the other's `_id` as a key of its own.

**Fix.** Only the page itself knows that it ends within a tie, so it now adds the index's name to its last hit's sort values, and later pages sort by `_index` too. Refusing every such page would have broken plain searches that never ask for a second. An `_id` that follows another index's name is not parsed.

**Test.** `tests/suite/tied_rows.rs`.

**Cost.** Such a hit has one more sort value than the sort has keys.
