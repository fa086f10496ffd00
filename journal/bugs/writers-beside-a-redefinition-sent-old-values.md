# Writers beside an uncommitted redefinition sent the old values to the new generation

Harm: wrong answer
State: fixed
Found by: independent testers of views and of tables (models)

**How it showed.** Rows kept an enum's former label, or a former function's result, for good. They had been written straight to a partition during a rename, or beside a transaction that had renamed a label or swapped two schemas and then built an index.

**Cause.** Each command guessed for itself whether to lock writers out. A rename locked only the topmost table, a table's build locked nothing, and a view's build saw neither labels nor schemas.

**Fix.** Every build asks whether its transaction has created or redefined one of the index's dependencies, and then locks out the writers of all its tables and partitions. See [the design](../dependencies-of-an-index.md).

**Test.** `a_writer_of_a_partition_sends_a_renamed_label_by_its_new_name` and `a_build_after_an_uncommitted_redefinition_gets_no_former_values`.

**Cost.** At first it blocked readers too, which [caused new bugs](redefinition-locked-readers-out.md).
