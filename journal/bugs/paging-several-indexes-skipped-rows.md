# Paging several indexes skipped rows

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** Three indexes each had the keys 1 to 100. Paging by `_id` at a pin gave 250 rows of 300, and no sort could do better.

**Cause.** Ties between indexes break by their names, which were in no sort value.

**Fix.** A search can sort by `_index`. If its sort has `_id` without `_index`, the node looks the row of `search_after` up in each index, and refuses the page if two of them tie. It also refuses keys of different types, whose printed forms do not say where they sort. We did not add a hidden sort value, because `search_after` takes exactly one for each key.

**Test.** `search_after_returns_each_row_of_several_indexes_once_or_fails` in `tests/suite/paging.rs`.

**Cost.** Without `_index`, each later page searches every index once more, one after another. It can be refused although the last page happened to end after the whole tie.
