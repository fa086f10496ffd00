# The checker notes Patroni's promotion late, and calls a right answer stale

Harm: test fault
State: fixed

**How it showed.** `check-promises --patroni --seconds 40 --seed 1200412`, on PostgreSQL 18, reported one stale search over HTTP.

**Cause.** The harness records a failover when its polling finds the new primary. On an overloaded machine that was 0.3 s after the map had granted it the epoch.
A search in between rightly lacked commits that the failover had lost, but was judged by the old primary's history. With the time of the grant in place of the harness's, the record has no violation.
By the run's clock, the standbys were cut off at about 55.9 s, and the missing commit was made at 57.0 s. The promotion came at 60.3 s, the grant at 61.02 s, the search from 61.21 to 61.29 s, and the harness's note at 61.32 s.

**Fix.** Moving `Restore::at` back would be wrong, since it also says which database a transaction ran on. So the record has a second moment, the last poll that found every standby in recovery. From then on, a snapshot that a node took may be the successor's.

**Test.** `a_node_may_answer_from_the_successor_once_it_may_have_been_promoted_and_no_sooner` in `tests/promises/failovers.rs`.
