# The connector blamed the triggers of an index that had been dropped

Harm: other
State: fixed
Found by: the promise checker, at seed 2004110

**How it showed.** A REPEATABLE READ transaction wrote after `drop_index`, and its search got 22023 or 400 with the advice to rebuild, in place of 42P01 or 404.

**Cause.** The refusal of edits that no trigger had noted replaced the index's own.

**Fix.** It is given only if a generation could otherwise answer.

**Test.** `managed::own_edits::a_writer_whose_index_has_been_dropped_is_told_so`.

**Cost.** None.
