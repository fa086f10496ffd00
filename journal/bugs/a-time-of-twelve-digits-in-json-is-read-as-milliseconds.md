# A time of twelve digits in JSON is read as milliseconds

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** `"202703040506"` is found as a day of 1976, and `_ignored` does not list it.

**Cause.** Any format also takes milliseconds of 12 or 13 digits, and twelve can be `yyyyMMddHHmm` too. To change that changes what is indexed, so it needs a new version of the indexes that have such fields.

**Test.** [`a_time_of_twelve_digits_in_json_is_read_as_milliseconds`](../../tests/known-issues/search/a_time_of_twelve_digits_in_json_is_read_as_milliseconds.py) has the steps, and is expected to fail.
