# A finished renaming of a label refuses each warm session once

Harm: needless refusal
State: open
Found by: an independent tester of the extension (a model)

**How it showed.** A `STABLE` function searched a table with an enum, and read another indexed table. Seconds after a label was renamed, the next call in each session that had cached its plans got 42P01. The call after that passed.

**Cause.** The plan for the other table is not invalidated, and keeps its time. A search is checked against the oldest plan at its snapshot, even one that has nothing of the enum. Since [calls without a query](function-called-by-an-expression-differs.md) are checked, they are refused too.

**Fix.** None was tried. A plan would have to note which labels and functions it holds, and a mistake there would be a wrong answer.

**Test.** `a_finished_renaming_of_a_label_refuses_each_warm_session_once` in `tests/known-issues` is expected to fail.
