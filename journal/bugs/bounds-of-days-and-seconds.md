# Some bounds of days and seconds were wrong

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `"lte": "2024-03-30"` in America/Nuuk matched a row of 31 March, and `lte` in `epoch_second` left out the rest of its second (`last_second_and_last_hour_of_a_bound`). `9999-12-31||/d` was refused. Reading the code also showed that a day began half an hour late if its midnight was in the middle of a gap, as in Toronto in 1919, in a `date_histogram` and in the oracle too.

**Cause.** A local time that the clock had skipped was moved forward by the length of the gap, even if it stood for the end or the start of a day. A number of seconds was never rounded up. Date math converted its start to a type that ends on 30 December 9999.

**Fix.** A day is cut off at the instant of the jump. A second without a fraction stands for the whole second. Date math starts from the same day of an earlier 400-year cycle where it must.

**Test.** `a_day_holds_just_the_instants_of_that_local_date` goes the other way, from instants to local dates, around every change of the clocks in eight zones. `a_whole_second_is_the_same_however_it_is_written` and `date_math_reaches_the_last_day_of_9999` cover the rest.

**Cost.** None.
