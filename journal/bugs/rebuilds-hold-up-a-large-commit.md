# Rebuilds that followed each other held up a large commit on the stand-in

Harm: hang
State: fixed
Found by: a run of the tests on one core

**How it showed.** `bulk_commits_are_whole_beside_much_larger_ones_builds_and_a_change_of_leader` never ended on one core. It rebuilt the index in a loop until an update of 12,000 rows had committed six times,
and that update never committed. A commit of 500,000 rows waited likewise for a minute of rebuilds, and ended a second after the last. So did any other write of such a transaction.

**Cause.** A build never waited for a writer. So a writer had to send all its changes to each new generation, and started again if the next build began first.

**Fix.** A writer that a build overtakes while it is sending registers itself, and the table's next build waits until it has caught up, or has queued its commit (`store/leader/overtaken_writers.rs`).
It needs no lock and no client for that, so there is no deadlock. The wait also ends if the writer fails, or has sent nothing for 3 s, since the build may be the remedy for the shards that it is stuck on.

**Test.** `rebuilds_that_follow_each_other_starve_no_large_writer` in the store's tests, and `a_build_waits_for_its_tables_writers_until_they_end_or_stall`. The test above again rebuilds without a limit.

**Cost.** A build that closely follows another can wait for as long as a large transaction takes to send its changes once. It still waits for no transaction that is idle, or is waiting for a lock.
A long statement still sends its earlier changes again after each rebuild, so constant rebuilds slow it down: on one core the test that first showed this takes five minutes.

That wait is kept. A commit needs its changes in every generation that captures, so either builds let the writer finish once, or it can be overtaken for ever. Failing the build or the writer instead would be worse than a wait that ends by itself.
