# `verify` did not say how to reach a database without TLS

Harm: other
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** With TLS on the nodes alone, it said only that the server does not support TLS.

**Cause.** The commands require TLS of the database whenever the nodes have it.

**Fix.** The error names `PGSSLMODE=disable` and `PGSSLROOTCERT`. Falling back by itself would let anybody on the network turn TLS off.

**Test.** `postgres::finding_tables::they_say_how_to_reach_a_database_without_tls`.

**Cost.** None.
