# A migration that altered a table and replaced a view's function deadlocked with readers

Harm: broken promise
State: fixed
Found by: an independent tester of the fixes to DDL (a model)

**How it showed.** The migration failed with 40P01 if a search arrived between its two commands. No release had this.

**Cause.** [A fix](writers-beside-a-redefinition-sent-old-values.md) made the rebuild lock the view, which the reader held while it waited for the table.

**Fix.** The view is [no longer locked against readers](redefinition-locked-readers-out.md).

**Test.** `a_function_may_be_replaced_while_a_reader_waits_for_the_same_migration`.

**Cost.** None.
