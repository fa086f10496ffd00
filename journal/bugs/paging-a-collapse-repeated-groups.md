# Paging a collapse repeated or skipped groups

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** Descending by an array gave 57 hits for 51 groups. With a `missing` that some row really had, a group was skipped.

**Cause.** `search_after` passes over rows, and not groups. That is the same only if each group has a sort value of its own, and the check looked only at the sort's field.

**Fix.** Such a page is refused unless the sort is by the least value and has no value as `missing`.

**Test.** `search_after_returns_each_collapsed_group_once_or_fails` in `tests/suite/paging.rs`.

**Cost.** A descending sort by an array or a member of JSON needs `"mode": "min"`, even if no row has two values.
