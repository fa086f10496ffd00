# A response was printed without a limit, and one that was too large to send was retried until the timeout

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A search of a one-row table took gigabytes of a node (`small_search_prints_gigabytes`). A reply of over 256 MiB was computed again and again for 30 s, and the error then blamed the replica (`response_over_256_mib_is_retried_until_timeout`).

**Cause.** Printing was one step that looked at neither memory nor cancellation. The root took every failed call, including one whose reply did not fit a frame, for a replica that was behind.

**Fix.** A response may have 250 MiB, on every path and in the oracle. It is charged to the budget for execution after every megabyte. A leaf's reply that does not fit a frame ends the search with the same 400.

**Test.** `a_response_beyond_the_limit_is_refused`, `a_caller_learns_that_its_reply_was_too_large` and `the_body_and_the_response_of_a_search_from_sql_are_charged`.

**Cost.** A new limit. A large response from SQL now needs room in `--request-memory`, as one over HTTP did already.
