# An `ALTER TABLE` that was rolled back stopped every writer of its table

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A rewrite under a savepoint timed out while the nodes were paused. Every session's writes then failed
with 22023 until that transaction ended (`abandoned_build_stops_writers`).

**Cause.** The backend closes the generations whose numbers it has learnt. This one's number had not arrived, so the
relay went on and began to capture for it, with the altered columns.

**Fix.** If a rollback interrupts the request for a generation, the backend tells the relay, and waits briefly for it to
abandon the build. The relay also abandons an unfinished build whose backend disconnects.

**Test.** The scenario `postgres/building/abandoned_before_it_began`.

**Cost.** None.
