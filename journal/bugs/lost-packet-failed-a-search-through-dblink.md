# One lost packet failed a search in SQL under the connector

Harm: other
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** With TLS, the loss of one packet of the certificates failed a search after 10 s.

**Cause.** The [filter that hides a frozen connector's kernel](sql-search-waited-for-a-frozen-connector.md) drops bare acknowledgements too, so TCP never learned what to send again.

**Fix.** The connector takes the filter off a connection whose login has lasted 100 ms.

**Test.** `search_port::keepalives::tests::a_slow_login_gets_its_acknowledgements`.

**Cost.** If the connector freezes within such a slow login, that search needs `statement_timeout` or a successor.
