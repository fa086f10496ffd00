# With the connector, one `UPDATE` by two searches is refused for the rows that it has changed itself, past 20,000

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: 26,000 rows are changed, as with the extension. Got: 53000, "this transaction has changed more than 20000 rows …; commit first". There is nothing to commit, and each retry fails.

**Cause,** as read from the code or the manual. `snapdex.own_edits` takes all the keys noted so far, also those of the running statement, which its snapshot cannot see.

**Test.** [`a_bulk_edit_by_two_searches_is_refused_for_its_own_changes`](../../tests/known-issues/connector/a_bulk_edit_by_two_searches_is_refused_for_its_own_changes.py) has the steps, and is expected to fail.
