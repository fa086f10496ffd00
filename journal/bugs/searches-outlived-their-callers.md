# Searches ran on after their caller had gone

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A cancelled search from SQL always ran on (`cancelled_sql_search_runs_on`). So did a leaf whose root died, or whose cancellation arrived with the request (`abandoned_leaves_run_on`). Over HTTP, any byte after the request hid the hang-up (`hang_up_after_extra_bytes_is_missed`), and departed clients kept their places in the line for an operators' endpoint (`departed_clients_block_operators`).

**Cause.** The transport could not cancel a call. Leaves had a message of their own for that, which missed an attempt whose task had not run yet, and which a dead root never sent. hyper notices a hang-up only while its read buffer is empty.

**Fix.** A call on the channel for searches sends a `Cancel` frame when its caller stops waiting. The server registers a cancellable request as it reads the frame, and drops it on `Cancel` or when the connection ends. That replaces `CancelAttempt`. While an HTTP request is served, its socket is watched for the client's close.

**Test.** `a_cancellable_request_stops_when_its_caller_gives_up_or_its_connection_ends`, `a_very_slow_search_from_sql_stops_when_its_statement_is_cancelled` and `a_very_slow_search_stops_when_its_client_hangs_up_after_extra_bytes`.

**Cost.** The protocol between members has a new version. A client that pipelines requests and then closes its sending half gets no more answers, as one with a single request never did.
