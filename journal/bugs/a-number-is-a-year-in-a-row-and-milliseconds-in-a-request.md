# For a date inside JSON, the number 1999 is a year in a row and milliseconds in a request

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the row is found. Got: it is not.

**Cause,** as read from the code or the manual. A row's number is read by the field's format, and a request's as a time since 1970.

**Test.** [`a_number_is_a_year_in_a_row_and_milliseconds_in_a_request`](../../tests/known-issues/search/a_number_is_a_year_in_a_row_and_milliseconds_in_a_request.py) has the steps, and is expected to fail.
