# The connector forgets an index's definition if its table is restored from an older dump, or over a minute after its drop

Harm: lost commit
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the index comes back, or is kept as stale. Got: there is no such index.

**Cause,** as read from the code or the manual. A restored table is known by the index's trigger, which an older dump lacks, and a dropped table's definition is kept for only a minute.

**Test.** [`a_table_that_is_restored_from_an_older_dump_loses_its_index`](../../tests/known-issues/connector/a_table_that_is_restored_from_an_older_dump_loses_its_index.py) has the steps, and is expected to fail.
