# A writer's searches of a view stalled every other search

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Six searches of an uncommitted update to a row of 500,000 documents timed out. For 8 s more, a count of another index got 429 or 503 (`a_sellers_searches_of_a_view_stall_every_other_search`).

**Cause.** An overlay was assembled with no deadline and never gave up its core. The writer's other searches held theirs while they waited for its lock.

**Fix.** The unfinished work is kept with the overlay. Each of the writer's searches does one batch under the lock, and then gives way or stops. Giving way with the lock held could have deadlocked, since a waiter may have the only slot for long searches. A table's own changes cannot pause, so many of them are overlaid without a core, as a wait for the disk is.

**Test.** `a_writers_search_can_stop_between_batches_and_its_others_go_on_from_there` in `engine/index`.

**Cost.** An overlay advances only while a search waits for it. A table's large overlay briefly runs beyond `--cores`.
