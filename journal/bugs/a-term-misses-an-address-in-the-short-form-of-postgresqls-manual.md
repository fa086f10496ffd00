# A `term` misses an address in a short form that SQL takes, such as `10/8`

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: each `term` finds the row that `=` finds, or is refused. Got: no row, and no error.

**Cause,** as read from the code or the manual. `respell_address` uses Rust's strict parser, and a text that it cannot read is kept as it is.

**Test.** [`a_term_misses_an_address_in_the_short_form_of_postgresqls_manual`](../../tests/known-issues/search/a_term_misses_an_address_in_the_short_form_of_postgresqls_manual.py) has the steps, and is expected to fail.
