# A test hung up, and still expected its statements to be answered

Harm: test fault
State: fixed
Found by: a run of CI

**How it showed.** On a busy machine, the valid conversation with which `noise_in_postgres_messages` begins got "connection to client lost" instead of its rows.

**Cause.** The test closed its side of the connection as soon as it had sent everything. The stand-in aborts a statement that waits when its client has gone, as it promises to.

**Fix.** That conversation ends with a Terminate message, and keeps the connection open until the store closes it. What it expects, and all the spoilt conversations, are unchanged.

**Test.** The same one.

**Cost.** None.
