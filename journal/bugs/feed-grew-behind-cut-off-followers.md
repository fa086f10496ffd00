# The feed grew without limit behind two followers that had lost their links with the database

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `feed_grows_behind_followers_that_are_cut_off`, commits went on, and the database kept the record of every one.

**Cause.** The link took a shard whose majority did not answer it to be down, and so to take no commits.

**Fix.** If such a shard has a leader, the feed is kept for its silent nodes only as far back as for a minority.

**Test.** `the_feed_is_not_kept_without_limit_for_followers_that_only_their_leader_reaches`.

**Cost.** After a million commits in that state, a follower that restarts may have to copy its leader's files.
