# A function with `SET timezone` let the writer's zone into a view's index

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to DDL (a model)

**How it showed.** Each `timestamptz` in JSON that was computed after the call was stored in the writer's zone.

**Cause.** An evaluation overwrote the variable behind the setting. When the function ended, PostgreSQL derived that variable again from the session's setting.

**Fix.** Where a user's code may run, the setting itself is changed.

**Test.** `a_function_with_its_own_settings_lets_in_none_of_the_writers`.

**Cost.** One more setting is changed for each such row. A view that computes from a table of which it reads an enum or another added type now counts as running a user's code. That was not measured.
