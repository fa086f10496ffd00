# A search in SQL waited for ever for a frozen connector

Harm: hang
State: partly fixed
Found by: an independent tester of the known issues (a model)

Not even `statement_timeout` ended a search that had been sent.

**Cause.** When `dblink` is cancelled, its cleanup waits for the reply again.

**Fix.** The search is sent asynchronously and polled. It ends at a cancellation, or 12 s after its own timeout. From PostgreSQL 16, `dblink` ignores `connect_timeout`, so a search that begins after the freeze still needs `statement_timeout` or a successor.

**Test.** `managed::outages::a_search_in_sql_ends_although_the_connector_freezes`.

**Cost.** A reply is noticed up to a millisecond late, or a twentieth of the search's time.
