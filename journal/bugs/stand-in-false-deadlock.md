# A reader that dropped its table behind another `DROP` got a needless 40P01

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_deadlock_that_is_not_one`.

**Cause.** Its request was queued behind a waiter that it blocked.

**Fix.** A holder's request goes to the front of the queue.

**Test.** `a_reader_that_drops_a_table_goes_ahead_of_those_that_wait_for_it`.

**Cost.** None.
