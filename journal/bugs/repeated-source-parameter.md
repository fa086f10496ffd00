# A repeated `_source` parameter held a thread for minutes

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One request for each core, with 6,000 `_source=` in its URL and a large `_source` in its body, kept a node from answering counts and health checks (`repeated_source_parameter_hangs_a_node`).

**Cause.** Each parameter copied the body's `_source`.

**Fix.** The member is moved instead, so a parameter costs only its own length.

**Test.** `a_source_parameter_does_not_copy_the_bodys_source`.

**Cost.** None.
