# A writer's searches of a view stall every other search

Harm: hang
State: open
Found by: an independent tester of the core (a model)

**How it showed.** Six searches of an uncommitted update to a row of 500,000 documents timed out. For 8 s more, a count of another index got 429 or 503.

**Cause.** `Overlay::moved_to` has no deadline and never gives up its core, and the writer's other searches hold theirs while they wait for its lock. A table's own changes have the same shape, which was not tried.

**Fix.** None yet.

**Test.** `a_sellers_searches_of_a_view_stall_every_other_search` in `tests/known-issues` is expected to fail.
