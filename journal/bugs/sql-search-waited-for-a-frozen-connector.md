# A search in SQL waited for ever for a frozen connector

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

Not even `statement_timeout` ended a search that had been sent.

**Cause.** When `dblink` is cancelled, its cleanup waits for the reply again.

**Fix.** The search is sent asynchronously and polled. It ends at a cancellation, or 12 s after its own timeout. From PostgreSQL 16, `dblink` ignores `connect_timeout`, and SQL can set no timer within a statement. Only TCP can end that wait, so a socket filter drops keepalive probes until the login is complete.

**Test.** `managed::outages::a_search_in_sql_ends_although_the_connector_freezes` and `a_search_in_sql_ends_although_the_connector_was_frozen_before_it`.

**Cost.** A reply is noticed up to a millisecond late, or a twentieth of the search's time. Where the kernel refuses the filter, or a proxy answers the probes, such a search still needs `statement_timeout` or a successor.
