# Attempts at the connector's remaining wrong answers

Each attempt ran on PostgreSQL 15.20 unless another version is named. None was kept. The functions named are in PostgreSQL's source, on the branches for 15 and 18.

## DDL after a statement's search

The search is right when it returns, and nothing of ours runs later in the statement. So the DDL must be locked out. One session took each candidate lock, while others tried the DDL, the same lock and a write.

| the reader takes | DDL that waited | what else happened |
|---|---|---|
| nothing, as today | none | |
| `pg_get_object_address` of the enum and the schema | the schema's renaming, but not the label's | |
| `ACCESS SHARE` on the table | `DETACH`, `TRUNCATE` | |
| `SHARE UPDATE EXCLUSIVE` on it | `ATTACH`, `DETACH` | A second reader waited. |
| `SHARE` on it | `ATTACH`, `DETACH` | An `INSERT` waited. |
| `COMMENT ON TYPE` | the label's renaming | A second reader waited, and a read-only transaction got 25006. |
| a lock on `pg_enum` or `pg_namespace`, or on their rows | | The connector's role got 42501. |
| an advisory lock, for which an event trigger waits | both renamings, `ATTACH`, `DETACH` | The connector's role got 42501 from `CREATE EVENT TRIGGER`. It worked as a superuser. |

**Labels.** `RenameEnumLabel` takes `ExclusiveLock` on the type, which admits the `AccessShareLock` of `pg_get_object_address`. The stronger locks on a type come only with DDL. `enum_out` reads the cache, and no snapshot.

**`ATTACH PARTITION`.** It takes `ShareUpdateExclusiveLock`. Every mode that conflicts with that also conflicts with itself or with writers.

**Swaps and `TRUNCATE`.** A connector was built whose `search_table` locks the table and its schema in `ACCESS SHARE`.
A swap of two tables or of two schemas then waited for the statement. But on 18.6 the schemas still swapped, and the counts were 100 and 150: `RenameSchema` has locked the schema only since the minor releases of November 2026.
And a search with a timeout of 1 s hung behind an uncommitted `ADD COLUMN`, or a schema's renaming, until `statement_timeout` ended it at 16 s. Without the locks it answers at once, and it is meant to end at its timeout.

**What followed.** [The table's lock](connector-search-locks.md), with a wait that ends at the search's timeout. It does not cover labels, `ATTACH` or schemas, and neither does a plain `SELECT`'s.

## A standby that left no trace

The old primary's state is the same whether a base backup lies unused or has been promoted. So a rule can go only by whether a standby is possible.
A connector was built that refuses searches without a token if `max_wal_senders` is above 0. `a_standby_that_left_no_trace_is_promoted_unnoticed` passed, and a lone server that never had a standby gave 503 too.
The connector's own stream needs a WAL sender, so no server can avoid that.

## A former primary that is promoted again

A connector was built in which a former primary must answer once after the failover, or be forgotten. `a_former_primary_is_promoted_before_the_connector_meets_its_successor` passed.
`a_promotion_keeps_the_index_if_the_slot_fails_over_and_rebuilds_it_otherwise` failed: after an ordinary failover from a dead primary, searches without a token got 503 for the two minutes that it waited.
The successor keeps no record of a WAL sender that has ended, unless that used a slot, so the two cases look alike. The rule is safe, but each such failover would need an operator.

## `pg_surgery`

`heap_force_common` changes the page and calls `log_newpage_buffer`, whose `XLOG_FPI` record `xlog_decode` ignores. Each possible trace of a call was looked for. No detector was built.

| trace | what it showed |
|---|---|
| logical decoding | nothing of the table |
| a transaction id, or a lock after the call | none |
| the table's statistics, and its row of `pg_class` | only one more buffer hit, as for any read |
| `pg_walinspect` | the record, to a superuser. The connector's role could neither install it nor call it. |
| the extension's row in `pg_extension` | none after `BEGIN; CREATE EXTENSION …; SELECT heap_force_kill(…); ROLLBACK`, though the row stayed removed |

Refusing while the extension is installed would stop every search of such a database, and still miss that last case. What remains is to read the whole table for each search.
