# A writer's `DateStyle` changed a view's values

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A view called `hstore(record)`. Everybody then found a date as one writer's session had printed it.

**Cause.** Functions in C are trusted to be immutable, and this one prints any field.

**Fix.** `DateStyle` and `IntervalStyle` are fixed too. Of the other types that a setting prints, `money` goes by a locale and `regclass` and its kin by names, so a row with one may not be given to such a function.

**Test.** `nor_do_they_change_how_a_compiled_function_prints_a_row`.

**Cost.** A `SELECT` under another style prints such values otherwise than the index has them. A view with a user's code sets one more setting for each row.
