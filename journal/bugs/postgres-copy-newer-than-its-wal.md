# Searches differ from a table that was copied after its WAL

Harm: wrong answer
State: open

**How it showed.** A running PostgreSQL was copied file by file, and the copy was started. In one of 18 such copies under load, a count differed from the table. With a delete that only the table's file had, the table went from 100 rows to 70, and searches still counted 100.

**Cause.** The copy is corrupt, but PostgreSQL starts it. Its rows name transactions that it has not begun, and appear or vanish when those ids are used again. Nothing is written then, so nothing is captured.

**Fix.** None yet. The old indexes are refused as stale, but the automatic rebuild accepts the table. A build could refuse a table that has a page or a transaction id from the future. That has not been tried, and would miss whatever the server has already caught up with.

**Test.** `a_copy_has_tables_that_are_newer_than_its_wal` in `tests/known-issues`, which is expected to fail.

**Cost.** None.
