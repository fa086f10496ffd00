# After a rename on a stale index, later DDL was refused

Harm: broken promise
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** After `suspend_index` and `RENAME COLUMN`, a new partition was refused with 0A000.

**Cause.** The body had the new name, and was compared with the stale generation's mapping, which had the old one.

**Fix.** A command on a stale index need only leave its stored definition buildable.

**Test.** `a_stale_index_whose_column_was_renamed_refuses_no_harmless_command`.

**Cost.** None.
