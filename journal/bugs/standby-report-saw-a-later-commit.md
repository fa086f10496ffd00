# A report on a standby saw a later commit, after a restart of the relay

Harm: wrong answer
State: fixed
Found by: an independent tester of the core and the record (a model)

**How it showed.** A `REPEATABLE READ` report took its snapshot on a standby. While replay lagged, a writer committed and the relay restarted. The report's SQL then counted 101 rows, and its first search 41.

**Cause.** [An earlier fix](restarted-standby-calls-a-snapshot-too-old.md) has the worker note each commit that it reads as one that it has not forgotten. It did so after a whole batch of WAL. If a relay had started within the batch, the commits before that were in fact forgotten, and the snapshot was placed after them.

**Fix.** Only commits that have no record in the feed are noted so. The others are known by their positions, for just as long as they can be left out.

**Test.** `a_report_sees_no_later_commit_that_is_replayed_together_with_a_relays_start`.

**Cost.** Such a report gets 72000, as it does without the lag.
