# A clock that was once ahead kept a new server from building any index

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A server's clock was a day ahead when its feed began. The server that replaced it, with the right time, had every build refused for a day, even after `start_over` (`clock_that_was_ahead_refuses_every_build`).

**Cause.** A new feed takes its first incarnation from the clock, and the nodes accept no lower one than they have seen.

**Fix.** The relay [starts again above the nodes](restored-database-fenced-by-its-nodes.md).

**Test.** `postgres::standbys_and_copies::a_new_server_builds_although_the_clock_of_the_last_was_ahead`.

**Cost.** The first build of such a server fails once, and must be tried again.
