# A view's function in C read text by the wrong settings

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to searches (a model)

**How it showed.** On a server that puts the day first, `populate_record` gave the index 2 January and `SELECT` 1 February. No release had that. A writer's `array_nulls` changed its result too.

**Cause.** [A fix](writers-datestyle-changed-a-views-values.md) set the order of day and month along with the style, and had thought only of printing.

**Fix.** The order is left alone, and `array_nulls` is fixed. No order suits every server, so a function in C that returns the row that it is given may get no date or time in it.

**Test.** `nor_do_they_change_how_it_reads_one`.

**Cost.** Such a view is refused, even if it never fills that field.
