# The connector takes the first `host` and `port` of a connection string, where libpq takes the last

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: both fail, or the string is refused. Got: psql fails. The command logs in to the server that was overridden, and approves it. `snapdex connector` reads the string with the same function, and would follow that server.

**Cause,** as read from the code or the manual. tokio-postgres appends each host and port, and nothing checks their numbers.

**Test.** [`the_connector_goes_to_another_server_than_psql`](../../tests/known-issues/connector/the_connector_goes_to_another_server_than_psql.py) has the steps, and is expected to fail.
