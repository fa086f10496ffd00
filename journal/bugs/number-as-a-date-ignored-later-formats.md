# A date that was given as a JSON number ignored every format after an ISO one

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With `"format": "strict_date_optional_time||epoch_second"`, a bound of 1700000000 meant January 1970, so a range matched every row or none (`number_date_ignores_later_formats`).

**Cause.** A number was taken as milliseconds as soon as the first format was ISO 8601. The oracle shares the parser, so no comparison with it could show that.

**Fix.** A number is read by the first format that is not ISO 8601 and can read it, and only then as milliseconds.

**Test.** `a_whole_second_is_the_same_however_it_is_written` compares all four bounds with plain arithmetic.

**Cost.** A JSON number is never a year now, even where ISO 8601 is a later format. A year must be quoted.
