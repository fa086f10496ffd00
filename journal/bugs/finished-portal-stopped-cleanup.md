# An idle writer's finished portal stopped all cleanup

Harm: other
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** A READ COMMITTED transaction searched through psycopg, and then stayed idle. Another index of 100 rows kept all of 20,000 dead versions.

**Cause.** The extended protocol keeps its last portal open, and with it the backend's `xmin`, which the relay took for a snapshot that might be searched.

**Fix.** A backend lists its queries that may compute another row (`pg/open_queries.rs`). While it is idle under READ COMMITTED with none, and has exported no snapshot, its `xmin` does not count. This replaces the special case for tokens, which inspected PostgreSQL's heap of snapshots. The connector sees only `xmin`, so there such a portal still counts.

**Test.** `postgres::cleanup::a_drivers_finished_portal_keeps_nothing`. The test after it checks the five kinds of snapshot that must be kept.

**Cost.** One more executor hook runs for each query.
