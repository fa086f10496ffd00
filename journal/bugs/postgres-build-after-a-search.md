# A build after a search in the same transaction was refused as too old

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A REPEATABLE READ transaction searched and then built an index. An older writer committed during the
scan, and the build ended with 72000 (`build_after_a_search_is_too_old`).

**Cause.** A transaction that has registered its snapshot no longer keeps the relay from forgetting commits. The
backfill's snapshot is another one, and could then not be mapped to the feed.

**Fix.** A pending build holds an `xmin` of its own until its snapshot has been mapped.

**Test.** The scenario `postgres/building/after_a_search`.

**Cost.** None.
