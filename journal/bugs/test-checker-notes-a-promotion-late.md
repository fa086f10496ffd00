# The checker notes Patroni's promotion late, and calls a right answer stale

Harm: test fault
State: open

**How it showed.** `check-promises --patroni --seconds 40 --seed 1200412`, on PostgreSQL 18, reported one stale search over HTTP.

**Cause.** The harness records a failover when its polling finds the new primary. On an overloaded machine that was 0.3 s after the map had granted it the epoch.
A search in between rightly lacked commits that the failover had lost, but was judged by the old primary's history. With the time of the grant in place of the harness's, the record has no violation.

**Fix.** None yet. An answer should be allowed to be the successor's from the last poll that found it in recovery, as long as no later answer is the old primary's.
`they_hold_under_patroni` can fail in the same way.
