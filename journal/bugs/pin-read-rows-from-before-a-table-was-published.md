# A pin read rows that were removed before its key could read the table

Harm: security
State: fixed

**Found by** an independent tester of clients (a model).

**How it showed.** At an older pin, a scoped key read `staging` once that had been renamed into its pattern. The search key did the same once row-level security had been turned off.

**Cause.** Keys were checked against today's names and today's flag.

**Fix.** A key must open the name that the index had at the snapshot. Row-level security counts if it was on then, or is now.

**Test.** `a_key_reads_only_what_it_could_at_the_snapshot`.

**Cost.** None.
