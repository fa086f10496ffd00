# Health quoted a row's value to anybody

Harm: leak
State: fixed
Found by: an independent tester of the clients (a model)

`/_cluster/health`, with no key, said "the scaled_float [salary] cannot hold 987654.321".

**Cause.** The connector gave a failed build's whole error to the status.

**Fix.** An error in a backfill is replaced there by where to find it, unless it is one of the fixed texts that name only a kind of value. An error of the replication stream is reduced to its SQLSTATE. The extension already points to the server's log. The stand-in refuses such a row at the write, even while its index is stale, so no automatic rebuild meets one.

**Test.** `managed::privileges::only_the_tables_owner_is_told_of_the_value_that_fails_a_build`.

**Cost.** An operator needs the log or `wait_for_index` for the details.
