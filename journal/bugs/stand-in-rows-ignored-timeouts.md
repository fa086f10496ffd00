# One row could keep a thread for a minute, whatever its statement's timeout

Harm: hang
State: fixed

**How it showed.** With a `statement_timeout` of 1 or 2 s, comparisons of long decimals ran for 62 s, casts to `jsonb` for 58 s, the choice among 2,000 indexes on one column for 53 s, and an `ORDER BY` of a repeated alias for 21 s.

**Cause.** Timeouts and cancel requests were seen only between time slices. A slice's work is limited, but these kinds were not counted, or cost far more than their bytes. A list of short subqueries never ended a slice, and a large prepared statement ran on the threads that commits need.

**Fix.** Wherever large work is counted, the timeout and cancel requests are checked too. Those kinds of work are counted. Long decimals are compared as integers, and each indexed column is tried once. A statement yields between subqueries, and a large plan runs in the background.

**Test.** `a_timeout_ends_a_statement_in_the_middle_of_a_row`, `a_timeout_ends_a_statement_between_its_short_subqueries`, `comparing_decimals_or_expressions_and_making_a_jsonb_count_as_work`, `many_indexes_on_a_column_cost_one_pass_over_the_filter` and `a_large_plan_runs_in_the_background_although_its_messages_are_short`.

**Cost.** More statements get 54000. Each operation on 1 KiB or more reads the clock if there is a timeout. Parsing and binding still cannot be cancelled, and the worst that we know takes 4 s.
