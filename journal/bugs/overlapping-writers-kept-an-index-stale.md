# Overlapping long writers kept a stale index from being rebuilt

Harm: hang
State: fixed
Found by: an independent tester of everyday use (a model)

**How it showed.** Transactions of 140 s began every 70 s. With all nodes up, searches of a suspended index still got 503 after 340 s.

**Cause.** An automatic rebuild gave up after 60 s behind any one writer, and its next attempt met a later one.

**Fix.** The worker has no limit. The relay ends it only for the sake of another stale index: after 2 s if that has had no turn, and otherwise after a minute, which grows fourfold each time (`relay/rebuild_turns.rs`). The connector and the stand-in had no such limit.

**Test.** `postgres::automatic_rebuilds::it_waits_for_a_writer_until_another_index_is_stale`.

**Cost.** While a rebuild waits for a writer that never ends, it holds back cleanup, as `rebuild_index` does. That writer holds back `VACUUM` anyway.
