# Searches on a new standby stopped the replay that they waited for

Harm: hang
State: fixed
Found by: an independent tester who followed up leads (a model)

**How it showed.** It had not caught up after 20 s.

**Cause.** Each search waited 3 s for the feed, with a snapshot that conflicted with the next pruning record.

**Fix.** Searches wait only in the first 3 s for which the feed is not followed.

**Test.** `after_a_crash_searches_are_refused_at_once_until_it_has_caught_up`.
