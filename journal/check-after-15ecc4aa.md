# An independent check of the fixes after 15ecc4aa

A tester who wrote none of the eight fixes read each, and tried to break it on running clusters of PostgreSQL 15, with the extension and the connector. No fault was injected under load.

## Verdicts

| fix | what was tried | verdict |
|---|---|---|
| [Partial bodies](partial-bodies.md) | They were given after swaps of names, restores, added columns and an upgrade, twice in one transaction, and to a view. | [Two bodies showed private columns](bugs/partial-mappings-showed-columns.md), and no longer do. |
| [Values inside JSON](values-inside-json.md) | `_ignored` in each kind of request, with nested children, excluded and renamed columns, a transaction's own edits, and an upgrade. | It held. A `GET` of one document does not show `_ignored`. |
| [Orders](orders-of-sql.md) | Multi-fields, arrays, query strings, inner and top hits, and a view in an English database. 104 percentiles over three shards were compared with `percentile_disc`. | It held, and the remedy works as a partial body. Seven of the connector's tests ordered an enum by its text and failed, so their mappings now accept that. |
| [The search's lock](connector-search-locks.md) | Five migrations beside six readers, since a waiting search might have kept its own rebuild from locking the table. Read-only transactions, views, cursors and quoted names. | It held. A search of a stale index fails at once, and each index was back within 0.2 s. `drop_index` now waits for a transaction that has searched. |
| [The fence](connector-timeline-fence.md) | An upgrade from 15ecc4aa, a failover, and then restores of a table and of full dumps of both releases. | It held. The first write waited 0.46 s. What no trigger can refuse is now in the fault model: only a superuser can create an event trigger. |
| [Marks](column-marks.md) | The same dumps, partitioned tables, views, and copies of a database. | No private column was shown. Two restores ask for a body: a partial dump of 15ecc4aa, which that release restored by itself, and with the extension a dump made after `SET (n_distinct)` has overwritten a partitioned table's mark. |
| Admission | The former scripts of cloned and moved nodes, and nodes that all move after a connector's failover. | It held. |
| The demo's editor | An edit beside another's commit, a repeated commit, an ended session, and the browser's tests. | It held. |

`mappings` with `properties` still replace the whole mapping, so such a body must repeat `_source.excludes`. The manual says so.

A copy of a table inherits the index if it is restored, and its original dropped, while no connector runs. This was judged by reading, and not run. The catalogues are then just as after a restore and a renaming, which must keep the index. The marks allow only the columns that were mapped, but the rows are the copy's. The manual names `drop_index` as the way to prevent it.

## The tests that the fixes changed

Each was compared with its former self. One had lost an assertion, that a promoted server's token is refused while the connector follows the old primary. It is back, in `a_promoted_standby_that_the_connector_cannot_see_takes_no_indexed_write`.

- Eleven tests of the roll call went with it. Those about a promotion have successors that also try a write. The rest were about telling standbys apart, which nothing does any longer.
- `SwapWithAlive` now lets the nodes follow the successor from the start of its promotion, as under Patroni. An answer from the old primary after the successor's first commit still fails it.
- The tests of restores that expected a refusal now expect the right column's value, and the seeded ones allow a refusal only if the dump lacks that column.
- Three searches that the connector's tests expected to be answered are now expected to be refused: two loops beside a namesake, and one from before an `ATTACH`. Each test still checks the form that works.
- `plain_reads` fixes the values on both sides of each race, for the search and for two plain reads. It would fail if either changed.

## Two old reproductions that can no longer be set up

| it checked | now |
|---|---|
| A reset WAL that begins just at the relay's place leaves every index stale. A checkpoint now logs its nonce, so that place is never a segment's start. | `postgres::wraparound::an_index_is_stale_if_a_reset_wal_begins_in_the_relays_segment` is new, and comes as near as one can. `postgres::wal::a_checkpoint_that_is_later_than_the_wal_begins_a_new_feed` checks the nonce. |
| A node that restarts in place keeps no old file of its log open. | `full_disks::nodes_that_cannot_write_acknowledge_nothing_and_come_back_by_themselves` reads its descriptors, and allows none that is deleted or open twice. |
