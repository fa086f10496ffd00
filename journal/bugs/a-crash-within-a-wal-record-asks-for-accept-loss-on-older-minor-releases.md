# On PostgreSQL 16.9, and probably other releases from before August 2025, a crash within a WAL record stops searches and indexed writes until more WAL is written

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: searches and indexed writes resume within seconds. Got: the relay panics, and the status then asks for `adopt --accept-loss`, though nothing was lost.

**Cause,** as read from the code or the manual. Those releases' reader asks for the rest of the record before it sees that this was abandoned. `WalReader::advance` takes that for WAL that is not flushed yet, and stops short.

**Test.** [`a_crash_within_a_wal_record_asks_for_accept_loss_on_older_minor_releases`](../../tests/known-issues/postgres/a_crash_within_a_wal_record_asks_for_accept_loss_on_older_minor_releases.py) has the steps, and is expected to fail.
