# `bucket_sort` and `copy_to` ordered an enum by its text

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** The first two buckets by `_key` were large and medium, where SQL has small and medium. A sort or a range of a field that several enums were copied to was answered too.

**Cause.** `bucket_sort` never made the check that `order` makes, and that check looked only at a field with one column.

**Fix.** Both orders of buckets share one check, which looks at all of a field's columns.

**Test.** `check_types` in `tests/suite/postgres/orders.rs`.
