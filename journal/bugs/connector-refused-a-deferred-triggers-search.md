# The connector refused a deferred trigger's search of its own write

Harm: refusal
State: fixed
Found by: an independent tester of the clients (a model)

A driver's commit failed, and blamed `RESET ALL`.

**Cause.** There is no current query at the extended protocol's commit, which was taken to mean a subscription's worker.

**Fix.** Such a worker is also known by `session_replication_role`.

**Test.** `managed::own_edits::a_deferred_trigger_can_search_its_edits_at_the_extended_protocols_commit`.

**Cost.** None.
