# A script that was cancelled went on, and committed

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_script_cannot_be_cancelled`.

**Cause.** Each statement began by discarding cancel requests, and a short one never looked for a new one.

**Fix.** Requests are discarded only when an exchange begins, and every statement looks for one before it runs. This covers pipelines too.

**Test.** `a_request_to_cancel_stops_the_rest_of_a_script`.

**Cost.** A request that arrives between two messages of one exchange now cancels the next statement.
