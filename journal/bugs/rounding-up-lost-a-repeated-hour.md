# Rounding up to a day lost an hour that was repeated

Harm: wrong answer
State: fixed
Found by: independent testers of searches and of the clients (models)

**How it showed.** In St John's, `lte` of `2010-11-06||/d` found fewer rows than `lte` of `2010-11-06`, or than SQL.

**Cause.** The clocks went back over midnight, and the day was taken to end at the first midnight.

**Fix.** It ends at the last instant that has its date, as for a date without rounding.

**Test.** `rounding_up_includes_an_hour_that_was_repeated_before_midnight` in `query/tests/parsing/dates.rs`.

**Cost.** None. The range is one stretch of time, so it also has the minute of the 7th that came in between.
