# A role that could set `track_counts` could commit a wrong index

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With the setting turned off in the middle of an insert, a search from an SQL index's expression
missed the new row (`track_counts_off_search_misses_a_row`). A rebuild from there indexed it twice, and a lost `ON
CONFLICT` made the audit's counts agree again (`track_counts_cancel_out`).

**Cause.** Rows that are yet to be captured are noticed by PostgreSQL's statistics. The extension only changed the
setting's default, which `SET` overrides.

**Fix.** At a process's first write of an indexed table, the setting is given a variable of its own, and the one that
PostgreSQL obeys is set for good. The two earlier checks for a setting that changed during a write are gone.

**Test.** The scenario `postgres/refusals/track_counts_cannot_hide_a_row`.

**Cost.** A session that has written an indexed table keeps statistics for all tables, even while `SHOW track_counts`
says `off`.
