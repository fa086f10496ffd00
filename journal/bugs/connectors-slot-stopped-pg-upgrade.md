# The connector's slot stopped `pg_upgrade`

Harm: other
State: fixed
Found by: an independent tester of leads (a model)

**How it showed.** From PostgreSQL 17, `pg_upgrade` said that the slot had not consumed the WAL, although the database had been idle.

**Cause.** The slot was confirmed only as far as the log said, and each entry of the log is itself a commit beyond that. A slot that is ahead of the log counts as moved by somebody else.

**Fix.** Once the last entry's echo has come, the connector confirms all that it has applied, less one byte. Records end at multiples of 8, so that position shows who has left the slot there, and the next tenure goes on from it. It does not if the log's last entry is a dump's copy, which its `xmin` shows.

A note of the position was rejected. In a table it is another commit, in the connector's folder a successor lacks it, and as a slot's name it does not fail over.

**Test.** The two tests in `managed::pg_upgrade`.

**Cost.** Four bytes in each entry. `pg_upgrade` still refuses if the last commit came just before the shutdown, as it does for any subscriber that is behind.
