# A restore served a table before its row-level security was on

Harm: security
State: fixed

**Found by** an independent tester of leads (a model).

**How it showed.** Row-level security was enabled on a stale, truncated index. Its dump was built as soon as the table had its key, and the search key read every row.

**Cause.** The flag was in the descriptor, which followed DDL only while its generation could.

**Fix.** The flag is in the [stored definition](../stored-definitions.md), and follows its table in every state.

**Test.** `a_dump_has_the_row_level_security_that_a_stale_index_got`.

**Cost.** None.
