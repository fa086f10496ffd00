# A subscription's commit that waited for a standby was shown after the relay restarted

Harm: wrong answer
State: fixed

**How it showed.** A two-phase subscription committed while the synchronous standby was away, and the relay restarted.
One statement then counted no rows in SQL and one in a search (`subscribed_commit_is_seen_early`).

**Cause.** Every snapshot of the feed includes the commits of earlier incarnations. The fence makes sure that those are
visible before a relay starts, but a subscription commits a prepared transaction without it.

**Fix.** The relay's state lists the prepared transactions that have committed and that no snapshot has been seen to
include. The next relay refuses every snapshot that leaves one of them out.

**Test.** `postgres::subscriber::a_commit_that_waits_for_a_standby_is_not_shown_by_the_next_relay`.

**Cost.** In that situation searches are refused until the commit is visible. Writes go on. The relay's checkpoint has a
new field.
