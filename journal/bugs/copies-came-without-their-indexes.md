# Copies of a template came without their indexes

Harm: broken promise
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** Of twelve copies made at once, half answered "stale". So did one copy whose builds took several seconds each.

**Cause.** `CREATE DATABASE` ignored that no worker was free. Its worker also gave up after 3 s on a table that the relay's own rebuilder had locked.

**Fix.** The command waits for a worker, and the worker for its locks.

**Test.** `copies_wait_for_a_worker`.

**Cost.** If other work holds every worker, `CREATE DATABASE` takes `snapdex.timeout` longer, and then warns.
