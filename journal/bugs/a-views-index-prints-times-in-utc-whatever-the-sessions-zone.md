# A view's index prints times in UTC and reads zones' abbreviations by `Default`, whatever the session's settings

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the same document. Got: the same instant, in another text.

**Cause,** as read from the code or the manual. A document is made once, for all sessions.

**Test.** [`a_views_index_prints_times_in_utc_whatever_the_sessions_zone`](../../tests/known-issues/search/a_views_index_prints_times_in_utc_whatever_the_sessions_zone.py) has the steps, and is expected to fail.
