# A build between a write and its capture committed a wrong index

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A table had only the triggers of a failed first build. Another trigger's condition inserted while a
delete was yet to be captured, and an SQL index's expression then built the index. It lacked one row and had another
twice (`pending_delete_hides_pending_insert`).

**Cause.** The check for pending rows compared inserts less deletes, to allow for an `ON CONFLICT` that loses a race. So
a pending delete hid a pending insert.

**Fix.** While any statement has the table open, a build needs the inserts, the deletes and the updates each to agree. A
trigger's function can still build.

**Test.** The scenario `postgres/refusals/a_build_between_a_delete_and_its_capture`.

**Cost.** Such a build is also refused after an `ON CONFLICT` of the same transaction has lost a race on that table.
