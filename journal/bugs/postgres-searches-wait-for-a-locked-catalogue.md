# Searches fail while a new relay cannot read a locked catalogue

Harm: hang
State: open
Found by: a review of the promises

**How it showed.** The relay restarted while an open transaction was rewriting `snapdex.indexes`. Commits went on, but health was red, and searches got 503 or 57014 until that transaction ended.
An exclusive lock on a system catalogue does the same.

**Cause.** A table may have changed while no relay ran, and PostgreSQL's invalidations from that time are gone. Only the catalogues can show that an index is still exact.

**Fix.** None. End the transaction that `pg_locks` shows. These were considered:

- *Go on with what the last relay knew.* That can give a wrong answer.
- *Read without the lock.* The holder may replace or shorten the file meanwhile.
- *Learn of the changes from the WAL.* Commit records have invalidations only above `wal_level = minimal`, and the checkpoint would have to hold every descriptor. An index's exactness would then rest on a second mechanism.

**Test.** `a_new_relay_cannot_search_beside_a_locked_catalogue` in `tests/known-issues`, which is expected to fail.
`postgres::relay_start::it_takes_commits_but_answers_no_search_while_the_catalogue_is_rewritten` checks that the wait is safe.

**Cost.** None.
