# A build over a slow link deposed the store that was building

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With the stores' ports at 100 Mbit/s, every build of 120 MB ended with "this store no longer leads the database".

**Cause.** The leader's probes waited behind its backfill, so it seemed to be cut off from the nodes that its idle followers reached.

**Fix.** [Probes pass data](../signs-of-life.md), and no samples of latency are taken of a process with a backlog.

**Test.** `bulk_writes_over_narrow_links_fail_nothing_depose_nobody_and_are_sent_once` in the simulation.

**Cost.** A leader whose network turns slow is not replaced for as long as it has a backlog without a break.
