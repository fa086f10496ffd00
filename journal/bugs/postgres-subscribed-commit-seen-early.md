# A subscription's commit that waited for a standby was shown after the relay restarted

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A two-phase subscription committed while the synchronous standby was away, and the relay restarted.
One statement then counted no rows in SQL and one in a search (`subscribed_commit_is_seen_early`).

**Cause.** Every snapshot of the feed included the commits of earlier incarnations. The fence made sure that those were
visible before a relay started, but a subscription commits a prepared transaction without it.

**Fix.** The relay's state lists the commits that no snapshot has been seen to include. The next relay inherits them,
and names them as running writers in each snapshot that leaves them out.

**Test.** `postgres::subscriber::a_commit_that_waits_for_a_standby_is_not_shown_by_the_next_relay`, and the property
test in `relay/commit_order.rs`, which now has restarts.

**Cost.** The relay keeps each commit in one more map for up to a second. Its checkpoint has a new field.
