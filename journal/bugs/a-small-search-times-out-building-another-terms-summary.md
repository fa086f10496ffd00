# A quick search can time out while it builds a commoner term's summary

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: every search is answered. Got: every 499th gets 503. It has earned the credit for "common", and counts all those rows within its own deadline. The count never finishes, so this goes on for ever.

**Cause,** as read from the code or the manual. A step of building is a whole term, and runs under the search's deadline.

**Test.** [`a_small_search_times_out_building_another_terms_summary`](../../tests/known-issues/search/a_small_search_times_out_building_another_terms_summary.py) has the steps, and is expected to fail.
