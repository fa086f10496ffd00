# Searches fail while a new relay cannot read a locked catalogue

Harm: hang
State: partly fixed
Found by: a review of the promises

**How it showed.** The relay restarted while an open transaction was rewriting `snapdex.indexes`. Commits went on, but health was red, and searches got 503 or 57014 until that transaction ended.
An exclusive lock on a system catalogue does the same.

**Cause.** A table may have changed while no relay ran, and PostgreSQL's invalidations from that time are gone. Only the catalogues can show that an index is still exact.

**Fix.** Each relay saves its copies of the catalogues, and the next uses them where its reader fails (`relay/catalogue_handover.rs`). That is exact if no transaction has announced a change since, which a counter in shared memory shows. Nothing is saved while a committing or prepared transaction has announced one.

**Still open.** Searches wait for the lock if a catalogue did change just before or during the relay's absence, or if the whole server has restarted. Only a prepared transaction keeps a lock through that. End the transaction that `pg_locks` shows. These were considered:

- *Read without the lock.* The holder may replace or shorten the file meanwhile.
- *Learn of the changes from the WAL.* Commit records have invalidations only above `wal_level = minimal`, and the checkpoint would have to hold every descriptor. An index's exactness would then rest on a second mechanism.

**Test.** `postgres::relay_start::it_searches_beside_a_locked_catalogue_unless_that_may_have_changed`. `it_takes_commits_but_answers_no_search_while_the_catalogue_is_rewritten` checks that the remaining wait is safe.

**Cost.** After DDL the relay writes a file, without syncing it.
