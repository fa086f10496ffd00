# On PostgreSQL 18, a writer and a view changed each other's meaning of `IST`

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A view had `AT TIME ZONE` of a column. A writer in India indexed other values than a build, or stored Israel's time in a table with no index.

**Cause.** From 18, an abbreviation is first looked up in the session's zone, and the result is cached. We change the zone around a view's expressions without the setting's hook, which clears that cache.

**Fix.** The cache is cleared on the way in and on the way out.

**Test.** `postgres::views::dependencies::a_writers_time_zone_and_a_views_abbreviation_leave_each_other_alone`, on 18.

**Cost.** None.
