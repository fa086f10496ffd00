# Under the connector, a migration's searches failed with "more than one row"

Harm: other
State: fixed
Found by: the seeded test `random_ddl`, at seed 20

**How it showed.** A REPEATABLE READ transaction attached a partition that another had detached since its snapshot. Its search then failed with 21000, as would that of any other table.

**Cause.** Such a transaction sees both its own version of a catalogue's row and its snapshot's. Six subqueries expected one.

**Fix.** They aggregate, or ask whether a row exists.

**Test.** `managed::open_transactions::a_snapshot_that_sees_two_versions_of_a_catalogues_row_can_search_other_tables`.

**Cost.** None.
