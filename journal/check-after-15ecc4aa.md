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

## The new tests on the old code

A second tester ran the tests of `02f657c3` against the programs of 15ecc4aa, with `SNAPDEX_BINARY` and `SNAPDEX_EXTENSION`. All 44 that were tried failed, and each fix has some that fail on its bug.
The last column has those that stop earlier, at something which the old release lacks. They prove nothing about it.

| fix | failed on the bug | how | stopped earlier |
|---|---|---|---|
| Partial bodies | 4 | The alias is gone after a body with only settings. Two first stop because an empty body is accepted, so they were run again with a malformed one. | 1, which waits for marks |
| Values inside JSON | 6 | `"1999"` finds nothing, or 3.3000000000000003 is refused. Three first stop at the format `dd/MM/yyyy`, so they were run again with another. | |
| Orders | 4 | A range of an enum or in a language's collation is answered, and the median of two is the higher. | |
| The search's lock | 9 | A search counts 3 rows where its statement counts 0. A namesake is searched, another access method goes unnoticed, and a renamed table has no index. | |
| The fence | 5 | A promoted server takes an indexed write, and a dead or silent standby stops searches. | 2, which look for the accepted timeline or for a refusal of the old primary |
| Marks | 4 | A restore that could show a namesake is not refused, and a fresh dump stays stale. | 3, which wait for marks |
| Admission | 4 | Nodes that have all moved turn green by themselves. After a failover they stay red, and the status names no remedy. Settings that were reset stay in the table. | |
| The demo's editor | 1 | A double click halves prices twice. The browser's test ends there, so its check of an overwritten field was not seen to fail. | 1, which reads a new member of the reply |

The five tests of `plain_reads` pass on both, as they should: they record what PostgreSQL itself does.

Seven small reproductions from outside the repository all fail on 15ecc4aa and pass on `02f657c3`: a body with only settings, which showed `password_hash`, a year, a fraction and a computed price inside JSON, a range of an enum, a range in a language's collation, and the median of two.
With the connector it is the same, but that the one about collations needs the extension.

## Partial dumps of 15ecc4aa

Such a dump now needs a body, though that release restored it by itself. That is the ambiguous case, so it stays. These two histories were played on 15ecc4aa:

1. `note` is mapped, and the table is dumped.
2. `note` is private, and the table is dumped. The column is then replaced by one of the same name, which is mapped, and the table is restored from a fresh dump.

The live columns and mappings were then the same. So were the two dumps, byte for byte, and restoring the second showed the private values. No rule can accept the first dump and refuse the second.
The connector's dumps also have the index's body. They too differed only in how often that body had been given, once a private column had replaced the mapped one before the dump.

## Two old reproductions that can no longer be set up

| it checked | now |
|---|---|
| A reset WAL that begins just at the relay's place leaves every index stale. A checkpoint now logs its nonce, so that place is never a segment's start. | `postgres::wraparound::an_index_is_stale_if_a_reset_wal_begins_in_the_relays_segment` is new, and comes as near as one can. `postgres::wal::a_checkpoint_that_is_later_than_the_wal_begins_a_new_feed` checks the nonce. |
| A node that restarts in place keeps no old file of its log open. | `full_disks::nodes_that_cannot_write_acknowledge_nothing_and_come_back_by_themselves` reads its descriptors, and allows none that is deleted or open twice. |

The second tester compared these three tests with the old reproductions, and saw them pass. The reset WAL loses a commit whose id is then used again, as it did there. A descriptor that outlives a restart is open twice or deleted, so one restart is enough.
