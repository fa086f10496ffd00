# The promise checker lacked its selects at pins when it was starved

Harm: fault of a test
State: fixed
Found by: an independent tester (a model)

**How it showed.** With five runs on two cores, one ended with `pinned selects: 0, not 5`. That fits an earlier failure in CI, whose log was not kept.

**Cause.** The client that reads at pins gives up after 2 s, which a `SELECT` of 24,000 rows then takes. Only the quotas of reads across a cleanup were made up with a patient client.

**Fix.** Every quota of reads at pins is. No quota, limit or fault has changed. A failed test's log now stays in the user's cache.
