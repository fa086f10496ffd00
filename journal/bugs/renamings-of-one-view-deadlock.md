# Renaming a view's function deadlocks with a renaming of its table's column

Harm: hang
State: open
Found by: an independent tester (a model)

**How it shows.** One of the migrations fails with 40P01, and the table's readers wait until then. cb9dfb1e ran both.

**Cause.** `follow_views` waits for the index's row while it holds the table's exclusive lock.

**To try.** Only try the row's lock, and leave the rest to a worker.

**Test.** [A known issue](../../tests/known-issues/ddl/renaming_a_function_and_a_column_of_one_view_deadlocks.py).
