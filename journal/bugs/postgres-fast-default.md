# `INSERT … SELECT` indexed NULL where the table shows a default

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A column was added to two tables, with a default in only one. Rows from before that were then copied
from the other table. SQL showed the default, and the index had NULL (`insert_select_with_a_fast_default`).

**Cause.** PostgreSQL stores such a short row as it is, and passes the source's slot to the triggers. The capture took
the missing columns from that slot, and every later read takes them from the target's defaults.

**Fix.** A stored row that has fewer columns than its table is read with the table's own descriptor.

**Test.** The scenario `postgres/writes/rows_from_before_a_column`.

**Cost.** A short row is taken apart twice when it is captured.
