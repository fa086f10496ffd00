# A stale view took a row that stopped its rebuild

Harm: hang
State: fixed
Found by: earlier testing, which left it as a known issue of the last release

**How it showed.** While a view's index was stale, a row on which its expression divides by zero was accepted. Every rebuild then failed.

**Cause.** A stale view's expressions were never run, since the view might have been replaced and its functions dropped.

**Fix.** A writer finds the stale views in the catalogue, and runs their expressions if all that those use is still as it was at the build. If the view has changed since, the writer reads it afresh. It only tries the locks for that, and releases those of the other tables at once.

**Test.** `a_stale_view_takes_no_row_that_would_stop_its_rebuild` and `nor_does_one_that_has_changed_while_it_was_stale`.

**Cost.** While a view is stale, each writing transaction reads its identity once, and its query too if that has changed. A session's first write to a table asks the relay one more question.
No write waits for this check, so a row passes unchecked while DDL has locked the view or one of its tables, or if its table joined the view while that was stale.
