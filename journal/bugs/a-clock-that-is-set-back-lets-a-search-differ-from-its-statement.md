# With the connector, a clock that is set back across a change of partitions lets a search differ from its own statement

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the same count, or a refusal (72000), which is what happens if the clock is left alone. Got: SQL counts 1 and the search counts 3. `snapdex.outdated_tables` asks whether `changed_before > transaction_timestamp()`, which are two readings of the wall clock.

**Cause,** as read from the code or the manual. `snapdex.outdated_tables` compares two readings of the wall clock.

**Test.** [`a_clock_that_is_set_back_lets_a_search_differ_from_its_statement`](../../tests/known-issues/connector/a_clock_that_is_set_back_lets_a_search_differ_from_its_statement.py) has the steps, and is expected to fail.
