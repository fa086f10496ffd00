# Migrations passed for a restore, and a restore did not

Harm: leak, loss
State: fixed
Found by: independent testers of the operator's tools and of the clients (models)

**How it showed.** In a session that had run a dumped baseline, a dropped table's index went to the next table of that name, and `create_index` then failed. A restore with `--enable-row-security` lost its tables' indexes.

**Cause.** A restore was known by the values of two settings, which a dump leaves behind, and one of which has an option.

**Fix.** A restore begins when `row_security` is set to anything, counts only while `check_function_bodies` is off, and ends at the first call that defines an index, which no dump makes.

**Test.** `postgres::definitions::a_restore_may_enable_row_security_and_ends_at_the_first_call_that_defines_an_index`.

**Cost.** None. A session that runs a dump's settings and then drops and creates another session's indexed table still counts as a restore, since it sends just what one does.
