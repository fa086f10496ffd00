# A search through `dblink` outlasted `statement_timeout` by 9 s

Harm: hang
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** On PostgreSQL 15, a search with `statement_timeout = 1s` took 10 s if the connector was frozen. So did one with a body of megabytes while the connector could not catch up.

**Cause.** Nothing interrupts `dblink_send_query`, or `dblink_connect` on 15. Only libpq's own timeouts end them, and those were always 10 s.

**Fix.** `connect_timeout` and `tcp_user_timeout` are cut to what is left of `statement_timeout`, rounded up, and one more second.

**Test.** `managed::outages::the_waits_that_cannot_be_cancelled_end_with_the_statement_timeout`.

**Cost.** Such a search still ends up to 2 s late, and `pg_cancel_backend` still takes up to 10 s.
