# The stand-in accepted `(SELECT …) FOR UPDATE` and locked nothing, so an update was lost

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `for_update_after_brackets_locks_nothing`. A review then found other clauses that were parsed and ignored, such as `WITH (UPDLOCK)`, `PRIMARY KEY DEFERRABLE`, `ON COMMIT` and a second `FOR UPDATE`. A clause after brackets was also applied after a `LIMIT` within them, where PostgreSQL applies it before.

**Cause.** The parser reads many dialects, and the binder did not look at every field of its trees.

**Fix.** Each of these is refused with 0A000.

**Test.** `no_clause_is_ignored`, in the sessions tests of `snapdex-sql`.

**Cost.** Those statements now fail.
