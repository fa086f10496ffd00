# With the connector, a row that `pg_surgery` removes stays in the index

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: searches count one row, or are refused. Got: they count two.

**Cause,** as read from the code or the manual. The change is logged as a page's image, which logical decoding skips.

**Test.** [`a_row_that_pg_surgery_removes_stays_in_the_index`](../../tests/known-issues/connector/a_row_that_pg_surgery_removes_stays_in_the_index.py) has the steps, and is expected to fail.
