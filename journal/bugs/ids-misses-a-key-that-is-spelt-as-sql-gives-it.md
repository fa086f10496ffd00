# `ids` misses a `char(n)`, `inet` or `citext` key that is spelt as SQL gives it, so its negation matches every row

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: one row is deleted, or the search is refused. Got: all three are deleted, with no error.

**Cause,** as read from the code or the manual. These keys are read as plain text, and are not brought to their type's canonical form.

**Test.** [`ids_misses_a_key_that_is_spelt_as_sql_gives_it`](../../tests/known-issues/search/ids_misses_a_key_that_is_spelt_as_sql_gives_it.py) has the steps, and is expected to fail.
