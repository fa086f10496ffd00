# `alter_index` of several tables passes the limit on replicas, so that nobody can build an index

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: that is refused with 53000 at some point, as it is when each call commits by itself. Others can still build. Got: it commits, and the nodes get 1,800 replicas. A superuser can then index no table, and a stale index of another table cannot be rebuilt.

**Cause,** as read from the code or the manual. `Link::expect_room` reserves nothing, so each call is checked as if it were the only one.

**Test.** [`alter_index_of_several_tables_passes_the_limit_on_replicas`](../../tests/known-issues/operations/alter_index_of_several_tables_passes_the_limit_on_replicas.py) has the steps, and is expected to fail.
