# Bugs

One page for each bug that has been found since commit `160fd60`: how it showed, its cause, its fix, its test and what the fix cost. They are grouped by
their harm, worst first. A bug is fixed unless it is marked. A name such as `two_drains_at_once` is that of the script that first showed it, and only the scripts of
[open bugs](../../docs/known-issues.md) are kept, in `tests/known-issues`. [What the fixes cost together](../cost-of-correctness.md) has its own page.
A page without a line "Found by" is of a bug that a review, an attack on a fix or a fault test found before finders were recorded.

## Lost commits

- [A failed primary that was restored from its backup took writes beside its successor](restored-backup-wrote-beside-its-successor.md) **(partly fixed)**
- [A query that was `null` matched every row](null-query-matched-every-row.md)
- [`ids` missed a `char(n)`, an address or a `citext` as SQL spells it](ids-misses-a-key-that-is-spelt-as-sql-gives-it.md)
- [A drain under writes copied shards more than once](drain-copied-shards-twice.md)
- [A deposed primary acknowledged writes while a catalogue was locked](deposed-primary-wrote-beside-a-locked-catalogue.md)
- [`_id:>5` in a query string matched nothing](comparison-on-id-matched-nothing.md)
- [A comment could swallow a query](comment-swallowed-the-body.md)
- [An old primary acknowledges commits until its promoted standby reaches most voters, and they are then lost](an-old-primary-acknowledges-commits-until-its-successor-reaches-the-nodes.md) **(open)**
- [`adopt` without `--accept-loss` takes a server that lacks the last 100 ms of commits](adopt-gives-up-an-acknowledged-commit-without-accept-loss.md) **(open)**
- [The connector forgets an index's definition if its table is restored from an older dump, or over a minute after its drop](a-table-that-is-restored-from-an-older-dump-loses-its-index.md) **(open)**
- [A primary that is restored from its backup, and reaches no node, takes indexed writes beside its successor](a-restored-primary-that-reaches-no-node-takes-writes-beside-its-successor.md) **(open)**
- [A restore of the stand-in gives up the last 100 ms of commits without asking](a-restore-of-the-stand-in-gives-up-a-last-commit-without-asking.md) **(open)**
- [A failover to an asynchronous standby loses acknowledged commits, as without Snapdex](a-failover-to-an-asynchronous-standby-loses-commits.md) **(open)**
- [With the connector and `synchronous_commit = off`, a crash loses acknowledged commits](a-crash-loses-commits-that-were-not-synchronous.md) **(open)**
- [Stores that are rolled back by snapshots can lose commits silently](stores-rolled-back-by-snapshots.md) **(open)**
- [The demo's editor overwrote a committed change](demo-editor-overwrote-a-commit.md)
- [A retried `COMMIT PREPARED` lost rows from the index beside a short disk](retried-commit-prepared-lost-rows.md)
- [`accept-loss` discarded the latest folder if its store was still starting](loss-accepted-before-a-store-had-started.md)
- [A disk from a copy of the database could overwrite the original's last commit](a-copy-overwrites-the-last-commit.md)
- [A disk from another history could rejoin through a partner that was behind](abandoned-disk-rejoined-through-a-partner.md)
- [Two stores whose backups were copied over their folders lost commits silently](backup-copied-over-a-folder.md)
- [Stores whose checkpoints were ahead of the group's log skipped new commits](checkpoint-ahead-of-the-log.md)
- [A lone store dropped acknowledged commits after one flipped bit in the last two seconds of its log](flipped-bit-in-a-recent-batch.md)
- [Health was green while a store had no tables, so the only other store seemed free to lose its disk](green-without-a-checkpoint.md)
- [Intact logs and checkpoints were set aside as damaged after an error such as EACCES](intact-files-set-aside.md)
- [Folders from between two restores discarded every commit since the second, and health was green](earlier-restore-explained-a-later-loss.md)
- [Two stores from before a reload replaced the live database of a cluster without indexes, and health was green](stores-from-before-a-reload-took-the-nodes.md)
- [Stores that knew they had lost commits outvoted the only log that had them](latest-folder-outvoted-after-a-rollback.md)
- [After an upgrade, an abandoned folder of the previous release passed for a prefix of the live log](log-without-nonces-passed-for-a-prefix.md)
- [One store with a disk from before a restore took over, and every commit since the restore was lost](log-from-another-history.md)
- [Two emptied stores elected a third that was behind, and nothing said that commits were gone](majority-of-stores-emptied.md)
- [A store that had once been started on a copy made the loss of the other two look like a restore](moved-store-made-a-loss-a-restore.md)
- [One wrong bit in the newest file of moved entries dropped them in silence](moved-entries-dropped-in-silence.md)
- [A store that remembered `snapdex accept-loss` applied it to a later loss](remembered-acceptance-covered-a-later-loss.md)
- [`snapdex store --postgres` deleted and took over files in a folder that was not its own](postgres-store-takes-any-folder.md)
- [A node that survived SIGTERM saved no more bookmarks, and one that ended could spoil an emptied folder](sigterm-left-a-node-without-bookmarks.md)
- [The upgrade threw away the nodes' bookmarks, so a rollback at that moment went unnoticed](upgrade-dropped-the-nodes-bookmarks.md)
- [A failed rebuild replaced the connector's body, and renamed the index](connector-failed-rebuild-changed-the-index.md)
- [Restoring one table dropped the connector's index](connector-partial-restore-dropped-the-index.md)
- [A table that was restored and renamed in one transaction lost the connector's index](restored-and-renamed-table-lost-its-index.md)
- [A copy that lacked a reload, a truncation or a drop took over without `--accept-loss`](copy-that-lacked-a-reload-took-over.md)
- [A deposed primary acknowledged writes to a stale index](deposed-primary-writes-to-a-stale-index.md)
- [An `adopt` that had reported failure ran later, and deposed a promoted standby](failed-adopt-ran-later.md)
- [A lone store whose log was cut lost commits silently](lone-store-with-a-cut-log.md)
- [A server that `adopt` had replaced acknowledged a `TRUNCATE`](replaced-server-acknowledged-a-truncation.md)
- [A restore on new hosts lost every scoped key](restore-lost-the-scoped-keys.md)
- [No dump had the values of `snapdex settings`](dump-lacked-the-settings.md)
- [Searches omitted a detached standby's commits](searches-omit-a-detached-standbys-commits.md)
- [A server that `adopt` had replaced acknowledged a commit](server-replaced-by-adopt-acknowledges-a-commit.md)
- [An operator's word outlived the map's refusal](waiver-outlived-the-maps-refusal.md)
- [With the connector, partial restores lost definitions](connector-lost-definitions-in-partial-restores.md)
- [With the connector, one index's failed rebuild made a restore lose another](failed-rebuild-displaced-an-aliases-sharer.md)
- [With the connector, a `--schema-only --clean` restore lost every definition](connector-schema-only-restore-dropped-every-definition.md)
- [A deposed primary took commits after `start_over` or `detach`](deposed-primary-commits-after-start-over.md)
- [A forgotten standby enrolled again](forgotten-standby-enrolled-again.md)
- [A forgotten standby enrolled again after `adopt`](forgotten-standby-enrolled-after-adopt.md)
- [A restore that ended just after its `DROP EXTENSION` lost every definition](interrupted-restore-dropped-every-definition.md)
- [A word from an earlier outage let a refused primary commit again](old-word-counts-again.md)
- [A passed-over standby deposed the primary after a switch back](passed-over-standby-after-a-switch-back.md)
- [A server that had lost its folder took commits if its successor had the same address](server-without-folder-commits-at-a-shared-address.md)
- [A deposed primary took commands on the partitions of a stale index](stale-index-took-partition-commands-unconfirmed.md)
- [A deposed primary acknowledged writes to indexed tables that had no triggers](tables-without-triggers-took-writes-unconfirmed.md)
- [After `suspend_index`, a server that `adopt` had replaced acknowledged commits](waiver-counted-beside-a-map-that-answers.md)
- [A primary that the last release had detached took commits after its deposition](detached-before-the-upgrade.md)
- [A promoted standby that was never enrolled took commits](unenrolled-standby-commits.md)

## Wrong answers

- [A time of twelve digits in JSON is read as milliseconds](a-time-of-twelve-digits-in-json-is-read-as-milliseconds.md) **(open)**
- [An enum or an address is ordered by its text in `_id` and between tied buckets](tied-buckets-of-an-enum-are-ordered-by-their-text.md) **(open)**
- [Searches missed the writes of a standby that was restarted as a primary](standby-restarted-as-a-primary-was-missed.md) **(partly fixed)**
- [A standby's search missed commits after a segment came from the archive](standby-read-a-replaced-segment.md)
- [Searches of an old primary missed DDL on its promoted standby](searches-missed-ddl-on-a-promoted-standby.md) **(partly fixed)**
- [Under the connector, a renamed table took over another index's alias](renamed-table-took-over-an-alias.md)
- [A plain column's value that was no place vanished without a trace](point-vanished-without-a-trace.md)
- [Load changed the hits of a `hybrid` in `snapdex.hits`](load-changed-the-depth-of-a-hybrid.md)
- [A named or inner `knn` missed the `filter` of its `hybrid`](knn-missed-the-filter-of-its-hybrid.md)
- [A `jsonb` body gave other answers than its text](jsonb-body-changed-answers.md)
- [An inferred keyword missed texts of over 256 characters](inferred-keyword-missed-long-texts.md)
- [The Django example paged before it filtered](django-example-paged-before-it-filtered.md)
- [A slot that was copied to a lagging standby made the connector skip commits](copied-slot-skipped-commits.md)
- [The connector's search answered from before the migration that it had waited for](connectors-search-missed-rows-after-a-swap.md)
- [The connector told earlier transactions by the server's clock](connector-compared-wall-clocks.md)
- [`snapdex.hits` of a collapsed `hybrid` lacked groups](collapsed-hybrid-lacked-groups.md)
- [`bucket_sort` and `copy_to` ordered an enum by its text](bucket-sort-ordered-enums-by-text.md)
- [`boosting` doubled the scores of pins and of wrapped functions](boosting-doubled-pins.md)
- [An inferred mapping makes a bare `numeric` a `double`, so ranges and sums can differ from SQL's](an-inferred-mapping-rounds-a-bare-numeric.md) **(open)**
- [A view's index prints times in UTC and reads zones' abbreviations by `Default`, whatever the session's settings](a-views-index-prints-times-in-utc-whatever-the-sessions-zone.md) **(open)**
- [Sorts and buckets' keys go by bytes in a database with a language's collation, which is the usual kind](a-sort-goes-by-bytes-in-a-database-with-a-languages-collation.md) **(open)**
- [With the connector, a row that `pg_surgery` removes stays in the index](a-row-that-pg-surgery-removes-stays-in-the-index.md) **(open)**
- [For a date inside JSON, the number 1999 is a year in a row and milliseconds in a request](a-number-is-a-year-in-a-row-and-milliseconds-in-a-request.md) **(open)**
- [A value inside JSON is cut or rounded to fit its field, and `_ignored` does not list it](a-fraction-inside-json-is-cut-without-a-trace.md) **(open)**
- [Two rows with one key had no order if `_source` was left out](tied-rows-without-source-had-no-order.md)
- [Ranges and sorts of enums, addresses and collated texts differed from SQL's](orders-differed-from-sql.md)
- [Under the connector, a migration came between a search and the rest of its statement](connectors-search-took-no-lock.md)
- [The connector did not notice `SET ACCESS METHOD`](connector-missed-an-access-method.md)
- [The connector tells a cursor's fetch by its text](connector-tells-a-cursor-by-its-text.md)
- [A `STABLE` function that no query called could differ from its own search](function-called-by-an-expression-differs.md)
- [A search in a function followed a swap of schemas or a grant](search-in-a-function-followed-a-swap-or-grant.md)
- [A function read another view, or a table without an index, after a swap of schemas](namesake-view-followed-a-swap.md)
- [On PostgreSQL 18, a writer and a view changed each other's meaning of `IST`](cached-abbreviations-crossed-into-a-view.md)
- [After a role's grant, a statement and its search obeyed different policies](statement-and-search-had-other-policies.md)
- [After a swap of schemas, a statement read one table and searched another](statement-searched-another-table.md)
- [A `STABLE` function read other partitions than its statement's search](function-read-other-partitions.md)
- [A view's index missed a function that was called without its name](view-missed-an-unnamed-function.md)
- [An old voter forgets a move of the map](old-voter-forgets-a-move-of-the-map.md)
- [Cloned nodes that name the original database run a second map](cloned-nodes-run-a-second-map.md)
- [A table that Citus distributes was counted wrongly](postgres-rows-kept-by-another-extension.md)
- [Backups at the old addresses of moved stores took the nodes from the live ones](backups-at-old-addresses-took-the-nodes.md) **(open)**
- [Empty stores and stale copies unseated the live stores](newcomers-unseated-the-live-stores.md)
- [Stores that moved in quick succession recorded none of their moves](quick-moves-were-not-recorded.md)
- [Searches differ from a table that was copied after its WAL](postgres-copy-newer-than-its-wal.md) **(partly fixed)**
- [A node that had joined followed one recycled seed address to a copy, and did not follow all its seeds after a failover](joined-node-and-its-seeds.md)
- [A copy of a running PostgreSQL was not noticed if it was put back over its folder](postgres-copy-put-back-over-its-folder.md)
- [A build missed a writer whose lock had gone with a failed cursor](postgres-build-missed-a-writer-without-a-lock.md)
- [A node that knew of two running databases answered from the wrong one, through another node](twins-reached-through-another-node.md)
- [Some bounds of days and seconds were wrong](bounds-of-days-and-seconds.md)
- [A deleted row stayed in a `composite` over two arrays, and could make a search take gigabytes](deleted-row-in-a-composite-of-arrays.md)
- [After a restore, a transaction's search returned a forgotten transaction's row](forgotten-writer-taken-for-a-new-one.md)
- [A node's disk from before a reload spread its log to healthy replicas](generation-number-used-again.md)
- [The relay skipped WAL by a header that it had not verified](long-wal-records-were-skipped-unchecked.md)
- [A date that was given as a JSON number ignored every format after an ISO one](number-as-a-date-ignored-later-formats.md)
- [The number format `#.##` printed 0.5 as `.5`](number-format-without-a-zero.md)
- [Paging with a `format` repeated rows for ever, or skipped them](paging-with-a-format.md)
- [A build between a write and its capture committed a wrong index](postgres-build-before-a-capture.md)
- [The relay trusted a checkpoint that the WAL no longer matched](postgres-checkpoint-of-another-wal.md)
- [`INSERT … SELECT` indexed NULL where the table shows a default](postgres-fast-default.md)
- [SQL at an imported pin lacked rows if the relay exited during the import](postgres-imported-pin-loses-rows.md)
- [A subscription's commit that waited for a standby was shown after the relay restarted](postgres-subscribed-commit-seen-early.md)
- [A role that could set `track_counts` could commit a wrong index](postgres-track-counts.md)
- [A backup taken during a large commit hid that an index was ahead of it](replica-ahead-within-a-reserved-gap.md)
- [A replica that read the feed of an older copy of the database skipped commits for good](replica-followed-another-feed.md)
- [When a table held a key twice, deleting one row could remove the other from the index](side-record-of-a-repeated-key.md)
- [A prepared transaction's changes were verified, and then read again unchecked](spool-was-read-again-unchecked.md)
- [A stale folder took the nodes from a store that had moved, or that had succeeded it](stale-folder-took-a-moved-stores-nodes.md)
- [A `DEFAULT` on the stand-in stored another value than the declared one](stand-in-default-changed-value.md)
- [Odd spellings and extreme values silently differed from PostgreSQL](stand-in-edges-differed.md)
- [Seventeen expressions on the stand-in silently gave other values than PostgreSQL](stand-in-expressions-differed.md)
- [The stand-in accepted `(SELECT …) FOR UPDATE` and locked nothing, so an update was lost](stand-in-ignored-clauses.md)
- [A search that a drop overtook missed its transaction's own changes](stand-in-search-overtaken-by-a-drop.md)
- [A cursor on the stand-in saw commands that came after it was opened](stand-in-portal-took-a-late-snapshot.md)
- [A script that was cancelled went on, and committed](stand-in-script-not-cancelled.md)
- [One statement read at two snapshots while a table was reloaded](stand-in-two-snapshots.md)
- [Wrong bytes from a disk reached answers, caches and merged segments, and aborted a node](wrong-bytes-from-a-disk.md)
- [The token of a terminated writer went on showing its aborted rows](postgres-token-outlived-a-terminated-writer.md)
- [A rebuild showed its builder's writes to earlier snapshots after a cursor had failed](postgres-rebuild-showed-a-failed-cursors-writes.md)
- [The stand-in's COPY took a file whose lines end in carriage returns for one line](copy-took-a-file-of-carriage-returns-for-one-line.md)
- [A build lost its locks when the cursor that had run it failed](postgres-build-lost-its-locks.md)
- [The stand-in's COPY dropped an escaped carriage return at the end of a line](copy-dropped-an-escaped-carriage-return.md)
- [Aliases vanished while a catalogue could not be read](aliases-vanished-while-a-catalogue-was-unread.md)
- [A `real[]` as a `double` had other values](array-of-reals-as-double-had-other-values.md)
- [A box of geohashes missed rows](box-of-geohashes-missed-rows.md)
- [The connector did not notice the promotion of a cascading standby](cascading-standby-promoted-unnoticed.md)
- [A collapsed row was an inner hit of other groups](collapsed-row-was-in-several-groups.md)
- [Paging a composite never passed a far date](composite-never-passed-a-far-date.md)
- [Under the connector, a pin answered differently after a rebuild](connector-answered-a-pin-by-a-new-mapping.md)
- [Under the connector, a cursor's search lacked a partition that its transaction had attached](connector-cursor-missed-its-own-attach.md)
- [The connector's stored definitions and held names caused regressions](connector-fixes-caused-regressions.md) (partly fixed)
- [A failover made the connector forget the other standby](connector-forgot-standbys-at-a-failover.md)
- [Under the connector, an open writer's rows kept a renamed label](connector-kept-an-open-writers-old-label.md)
- [Under the connector, a token's pattern passed over a dropped index](connector-left-a-dropped-index-out-of-a-token.md)
- [The connector missed the writes of a cursor that had failed](connector-missed-a-writer-without-a-lock.md)
- [Own edits within `REFRESH MATERIALIZED VIEW` were missed](connector-missed-edits-within-a-refresh.md)
- [Under the connector, a moved alias had both indexes](connector-moved-an-alias-in-two-steps.md)
- [Under the connector, another table's name took over an alias](connector-name-took-over-an-alias.md)
- [Under the connector, a statement read one table and searched another after a swap of schemas](connector-searched-a-namesake-after-a-swap.md)
- [Under the connector, a cursor read one schema's table and searched another's](connectors-cursor-searched-another-schema.md)
- [Under the connector, a token disagreed with its SQL after a swap of names or a rewrite](connector-token-outlived-a-swap-or-a-rewrite.md)
- [The connector took a commit's return for proof that no standby was promoted](connector-took-a-commits-return-for-proof.md)
- [The console rounded long decimals](console-rounds-decimals.md)
- [An index's name with date math silently found nothing](date-math-in-a-name-found-nothing.md)
- [A left join's default that did not fit its field was left out](default-of-a-view-was-not-checked.md)
- [A vouch that was long over let one empty disk revive a deposed primary](earlier-vouch-covered-a-later-disk.md)
- [A function with `SET timezone` let the writer's zone into a view's index](function-with-set-timezone-let-the-writers-zone-in.md)
- [The rows of groups lacked a `nested` query's inner hits](grouped-rows-lacked-their-children.md)
- [Values inside JSON were misread, or left out with no trace](json-values-were-misread.md)
- [One JSON member's name changed its value, and failed other rows' searches](json-members-name-failed-searches.md)
- [Nodes took time zones from their hosts](nodes-took-time-zones-from-their-hosts.md)
- [A search lacked a partition that its snapshot kept during `DETACH CONCURRENTLY`](old-snapshot-kept-a-detached-partition.md)
- [Paging a collapse repeated or skipped groups](paging-a-collapse-repeated-groups.md)
- [Paging by an average of reals skipped or repeated rows](paging-by-an-average-of-reals-skipped-rows.md)
- [A key that was seen twice made `search_after` skip a row, and `knn` add one](paging-past-a-key-seen-twice.md)
- [Paging several indexes skipped rows](paging-several-indexes-skipped-rows.md)
- [`routing` was refused, while `expand_wildcards` and part of a gzip body were ignored](parameters-and-gzip-members-were-mishandled.md)
- [A pattern passed over a restored index](pattern-passed-over-a-restored-index.md)
- [A row that `pg_surgery` removed stayed in the index](pg-surgery-goes-unnoticed.md) (partly fixed)
- [At a pin or a token, an alias or a pattern silently lost an index](pin-lost-a-member-of-its-alias.md)
- [A pin or scroll of a pattern saw half a transaction](pin-of-a-pattern-saw-half-a-transaction.md)
- [A range filter highlighted every word](range-filter-highlighted-every-word.md)
- [A label or a function that changed during a first build was missed](redefinition-during-a-build-was-missed.md)
- [A removed voter and one old disk revive the server that `adopt` replaced](removed-voter-revives-a-replaced-server.md) **(open)**
- [After a restore, a staging copy took the live index's name](restored-copy-took-the-live-name.md)
- [A retried scroll ended early, or skipped a page](retried-scroll-lost-a-page.md)
- [Rounding up to a day lost an hour that was repeated](rounding-up-lost-a-repeated-hour.md)
- [A second change of a view or of an enum's label in one transaction was missed](second-change-in-a-transaction-was-missed.md)
- [A second connector gave the cluster to a restored copy](second-connector-took-over-for-a-restored-copy.md)
- [The connector could not tell apart standbys that have no slot](slotless-standbys-are-not-told-apart.md)
- [A statement's SQL and its search had different partitions](statement-and-search-had-other-partitions.md)
- [What a function's quoted body used could not be followed](string-bodies-could-not-be-followed.md)
- [After a swap of names, a token searched one table and its SQL read another](token-and-sql-read-different-tables-after-a-swap.md)
- [A view's index missed changes to composite types, casts to `json` and text search objects](types-casts-and-dictionaries-were-not-followed.md)
- [Vectors, `cidr` and `bpchar` in a view's subqueries gave other values than SQL](unusual-types-in-a-views-subqueries.md)
- [Nodes whose disks are all from before a failover follow the deposed primary](whole-map-went-back.md) **(partly fixed)**
- [Folders put back by `rsync`, or from before the upgrade, followed the deposed primary](some-backups-passed-for-original-folders.md)
- [Writers beside an uncommitted redefinition sent the old values to the new generation](writers-beside-a-redefinition-sent-old-values.md)
- [A writer's settings changed the values in a view's index](writers-settings-changed-a-views-values.md)
- [Local days differed from PostgreSQL's](built-in-time-zones-differ-from-the-databases.md)
- [A view's index missed the cast to `text` behind `||`](cast-behind-a-concatenation-was-missed.md)
- [The connector's upgrade took a failed body's aliases, and kept a former label](connector-upgrade-kept-wrong-aliases-and-labels.md)
- [Under the connector, one statement had two names for a renamed label](connectors-search-and-sql-have-different-labels.md)
- [Under the connector, a search had a partition that its statement's plan lacked](connectors-search-had-a-partition-that-sql-lacked.md)
- [Under the connector, a report's SQL and search differed after a new `CHECK`](connectors-report-differed-after-a-new-check.md)
- [Under the connector, a report's SQL and search differed after a new unique index or `NOT NULL`](connectors-report-differed-after-a-unique-index.md)
- [The connector never asked a former primary again](former-primary-was-promoted-unnoticed.md)
- [The connector answered from the old primary of a standby that had left no trace](connector-missed-an-unseen-promotion.md)
- [After a restart of the relay, an alias at a token lost an index](new-relay-gave-a-token-later-aliases.md)
- [A report on a standby saw a later commit, after a restart of the relay](standby-report-saw-a-later-commit.md)
- [The disks of all the voters go back, and revive a replaced server](old-disks-revive-a-replaced-server.md) **(open)**
- [Paging several indexes skipped the twin of a deleted row](paging-skips-a-deleted-rows-twin.md)
- [A report's SQL relied on a `NOT NULL` that its snapshot lacked](report-relied-on-a-later-not-null.md)
- [A standby from disk snapshots of two moments answered unlike its table](standby-from-two-moments.md)
- [A view's index missed a change to a thesaurus's own dictionary](thesauruss-dictionary-was-missed.md)
- [A token answered under a name that a table without an index had taken](token-answered-for-an-unindexed-tables-name.md)
- [A view's function in C read text by the wrong settings](view-read-text-by-the-wrong-settings.md)
- [A writer's `DateStyle` changed a view's values](writers-datestyle-changed-a-views-values.md)
- [A writer's `timezone_abbreviations` changed a view's values](writers-zone-abbreviations-change-a-view.md)
- [A function read by other definitions than its statement's search](function-read-other-definitions-than-its-statements-search.md)

## Open doors

- [The stand-in has forgotten the `_source` patterns of an index from an earlier release](upgraded-stand-in-forgets-source-patterns.md) **(open)**
- [A JSON column that became `text` showed its hidden members](json-column-became-text-and-showed-its-members.md)
- [A view with other conditions inherited an index, and published private rows](view-with-other-conditions-inherited-an-index.md)
- [`/_status` counts a row-secured table's rows for the search key](the-status-counts-a-row-secured-tables-rows-for-the-search-key.md) **(open)**
- [A restored table's former key showed a private column in `_id`](restored-key-showed-a-private-column.md)
- [An earlier release's data that several jobs load indexes a view without comparing it](old-dumps-data-goes-by-names.md) **(open)**
- [A namesake that gets a mark while the connector is down is shown after a restore](namesake-marked-while-the-connector-was-down.md) **(open)**
- [A dump that was run over a live table moved its marks, and the index showed a private column](dump-moved-the-extensions-marks.md)
- [A definition without marks showed a private namesake after a restore](definition-without-marks-showed-a-namesake.md)
- [A copy inherited the index of a table that was dropped while the connector was down](copy-inherited-a-dropped-tables-index.md)
- [The connector adopted marks that had moved, and a restore showed a private column](connector-adopted-moved-marks.md)
- [A rebuild that added a field showed the columns that `_source` excluded](rebuild-showed-excluded-columns.md)
- [A misspelt name in `_source.excludes` was accepted](misspelt-exclusion-was-accepted.md)
- [`/metrics` counted a row-secured table's rows for anybody](metrics-counted-secured-rows.md)
- [No mapping could hide one member of a JSON column](json-member-could-not-be-hidden.md)
- [The connector's upgrade undid a `REVOKE`](connectors-upgrade-undid-a-revoke.md)
- [The changelog's query missed indexes that had been widened](changelog-missed-widened-indexes.md)
- [`alter_index` let a role past an earlier `REVOKE`](alter-index-passed-a-revoke.md)
- [A column in `_source.excludes` still shows in sorts, aggregations and `collapse`](a-sort-shows-a-column-that-source-excludes.md) **(open)**
- [With the connector, a `--schema-only` restore undid a narrower body](a-schema-only-restore-undoes-a-narrower-body-that-the-connector-never-saw.md)
- [A rebuild with only settings published every column](rebuild-published-private-columns.md)
- [Two partial mappings showed private columns](partial-mappings-showed-columns.md)
- [The connector's replication connection ignored `channel_binding=require`](replication-ignored-channel-binding.md)
- [A key for an empty name opened every tenant through a query string or a range](key-with-a-blank-part-of-a-query-string.md)
- [The HTTP port and the stand-in's SQL port served anybody](clients-needed-no-credentials.md)
- [Any local user could read the rows in a member's folder](data-folders-were-readable-by-all.md)
- [A table's owner had its functions run as the connector's role](owners-code-ran-as-the-connector.md)
- [`dev --postgres` let any local user run commands as the developer](dev-postgres-was-open-to-local-users.md)
- [A stranger could pass a member's handshake on, and read the connection or take it over](handshake-was-passed-on.md)
- [Anybody who could connect to a peer port had full control of the cluster](peer-ports-trusted-anybody.md)
- [A table called "shop.listings" answered for `shop.listings`](postgres-qualified-name.md)
- [A role with a grant on `snapdex.indexes` could truncate it](postgres-truncate-of-the-catalogue.md)
- [Commands printed terminal escapes from a table's name](terminal-escapes-in-names.md)
- [Any web page could use a cluster on its visitor's machine](web-pages-reached-a-dev-cluster.md)
- [The connector's dump forgot a renamed column](connector-dump-forgot-a-rename.md)
- [A schema's owner had its function run as the connector's role](connector-ran-ddl-on-a-swapped-name.md)
- [Under the connector, a restore exposed columns that were added later](connector-restore-exposed-later-columns.md)
- [A restored dump indexed a table that nobody had asked for](connector-restore-indexed-another-table.md)
- [A data-only dump brought an old mapping back](data-only-dump-brought-an-old-mapping-back.md)
- [Default privileges opened the connector's tables](default-privileges-opened-the-connectors-tables.md)
- [Health quoted a row's value to anybody](health-quoted-a-row.md)
- [A `snapdex rebuild` that was interrupted took over anyway](interrupted-rebuild-took-over.md)
- [A key whose filter had no condition read every row](key-with-no-condition-read-every-row.md)
- [A key without the right `pin` extended a pin](key-without-the-pin-right-extended-a-pin.md)
- [A pin read rows that were removed before its key could read the table](pin-read-rows-from-before-a-table-was-published.md)
- [A policy showed hidden rows through a field that loses values](policy-on-a-field-that-loses-values.md)
- [A renamed column escaped `_source.excludes`](renamed-column-escaped-source-excludes.md)
- [A restore served a table before its row-level security was on](restore-served-a-table-before-its-row-security.md)
- [A revoked key read rows that were written afterwards](revoked-key-read-later-rows.md)
- [A search of a view needed no `EXECUTE` on a function that another one calls](search-needed-no-execute-on-inner-functions.md)
- [A subscription brought a dropped index back](subscription-brought-a-dropped-index-back.md)
- [A token ignored the row-level security that its transaction had turned on](token-ignored-its-own-row-security.md)
- [A token showed uncommitted rows to other readers of the WAL](tokens-showed-rows-to-other-wal-readers.md)
- [An unbuilt index did not follow its columns, and showed another](unbuilt-index-did-not-follow-its-columns.md)
- [A key whose pattern fitted any value read every tenant's rows](key-with-a-pattern-for-any-value.md)
- [A table from before a swap of names showed a column that was never mapped](restored-table-showed-another-column.md)
- [One restore of a dump with the same names showed a dropped column](same-names-showed-a-dropped-column.md)
- [A revoked key worked again after two nodes lost their folders](revoked-key-worked-again.md)
- [A revoked key's pins went on holding back VACUUM](revoked-keys-pins-lived-on.md)
- [Migrations passed for a restore, and a restore did not](sessions-were-mistaken-for-restores.md)
- [A search in SQL trusted any certificate at the connector's address](sql-search-trusted-any-certificate.md)

## Crashes

- [Each `top_hits` and each `_name` kept a copy of the query](top-hits-copied-the-query.md)
- [Searches with a seller's token each built an overlay of their own](searches-built-private-overlays.md)
- [A plain SQL report made every node grow with each commit](plain-report-grew-every-node.md) **(partly fixed)**
- [One search after inserting long keys took several times a node's memory](overlay-held-inserted-keys.md)
- [Many clients that accept gzip took a small node past its memory](gzip-encoders-were-not-counted.md)
- [While a long `READ COMMITTED` statement runs, every node grows with each commit, without bound](a-long-statement-takes-every-node-past-its-memory.md) **(open)**
- [A node passed its memory limit on an overloaded machine](late-governor-let-a-node-pass-its-limit.md)
- [A flipped bit in a log's header crashed its member at every start](flipped-alignment-crashed-a-start.md)
- [The bodies of searches from SQL waited in a queue without being charged](bodies-of-sql-searches-were-not-charged.md)
- [The feed grew without limit behind two followers that had lost their links with the database](feed-grew-behind-cut-off-followers.md)
- [One request from a member could stop every node for good, or exhaust a process](members-requests-were-unchecked.md)
- [Long texts and arrays made every merge take gigabytes, again after each restart](merges-held-every-occurrence.md)
- [A `multi_match` copied its text for every field, without a limit](multi-match-copied-its-text.md)
- [One open transaction filled the heap of every replica](open-transaction-filled-the-nodes.md)
- [Two threads panicked in processes that then restarted themselves](panics-before-a-restart.md)
- [Messages that were buffered during a commit could crash PostgreSQL, or never arrive](postgres-buffered-client-output.md)
- [Nothing bounded the memory of the relay](postgres-relay-memory.md)
- [A large transaction filled PostgreSQL's data disk](postgres-spool-fills-the-disk.md)
- [A terminated backend panicked as it exited](postgres-terminated-backend-panics.md)
- [A response was printed without a limit, and one that was too large to send was retried until the timeout](responses-were-printed-without-a-limit.md)
- [Many groups or sub-aggregations made the root of a search take gigabytes](root-states-for-sub-aggregations.md)
- [A cast to `jsonb` or to an array took gigabytes of a store's memory](stand-in-cast-memory.md)
- [A commit that did not fit in memory killed all three stores, and again at every start](stand-in-commit-too-large.md)
- [SQL connections used up a store's files, and it took its disk to have failed](stand-in-connections-used-up-files.md)
- [`COPY` built gigabytes of rows that nothing counted](stand-in-copy-memory.md)
- [Printing a deep syntax tree overflowed the leading store's stack](stand-in-deep-tree-printed.md)
- [Nested statements overflowed the leading store's stack](stand-in-nested-statements.md)
- [A transaction's own DDL was copied and replayed at every use](stand-in-own-definitions-were-copied.md)
- [The parameter types of prepared commands filled a store's memory](stand-in-parameter-types.md)
- [`snapdex.scan` took gigabytes of a store's memory](stand-in-scan-memory.md)
- [A long script took gigabytes of a store's memory](stand-in-script-memory.md)
- [Splitting a long text into tokens took gigabytes that were not charged](stand-in-tokenizer-memory.md)
- [A transaction's tokens, row locks and DDL filled a store's memory](stand-in-transaction-memory.md)
- [Short statements made a store hold gigabytes that nothing had charged](stand-in-uncharged-copies.md)
- [Keys, arguments and cancelled sorts took memory that nothing had charged](stand-in-uncharged-keys-and-arguments.md)
- [One transaction's tokens were copied by every replica of every index](tokens-filled-the-horizon.md)
- [An index with 64 or more replicas made every node exit, at every start](too-many-copies.md)
- [A backend that had just committed panicked when the postmaster was killed](postgres-panic-when-the-postmaster-died.md)
- [A view with `array_agg(to_jsonb(t))` let a write crash PostgreSQL](array-of-jsonb-rows-crashed-postgres.md)
- [Building a view whose documents share a large row took the nodes past their memory](build-of-a-view-exhausted-the-nodes.md)
- [Repeated columns of `_cat/indices` passed the memory limit](cat-indices-passed-the-memory-limit.md)
- [The connector panicked when it lost its replication connection](connector-panicked-on-a-lost-connection.md)
- [Nested `boosting` took gigabytes](nested-boosting-took-gigabytes.md)
- [A procedure that rolled back crashed PostgreSQL](procedure-that-rolls-back-crashed-postgres.md)
- [A value that each gathered element repeats took every node past its memory](repeated-value-of-a-view-exhausted-the-nodes.md)
- [One update of a row that many documents share took every node past its memory](shared-row-of-a-view-exhausted-the-nodes.md)
- [One update of a view's shared row fills every disk](view-assembly-fills-every-disk.md)
- [N-grams, or one large row, took a node past its memory](analysis-passed-the-memory-limit.md) (partly fixed)
- [One document of a view took a node past its memory](views-document-passed-the-memory-limit.md)
- [Every search indexed the outline of a document that was too costly to index](outline-passed-the-memory-limit.md)
- [One small node failed a view's searches that other replicas could answer](small-node-failed-a-views-searches.md)
- [A node passed its memory while it caught up](catching-up-passed-the-memory-limit.md)
- [Merging many large rows took a node past its memory](merge-pinned-all-positions.md) **(partly fixed)**
- [Text fields times shards took a node past its memory](compressors-passed-the-memory-limit.md)
- [A node passed its memory while its disk hung](lagging-node-passed-the-memory-limit.md)
- [A node that was short of disk passed its memory](queued-feed-passed-the-memory-limit.md)
- [Segments used up the open files, and every node restarted in a loop](segments-used-up-the-open-files.md)
- [A node took its disk to have failed when its log had no descriptor](log-took-no-descriptor-for-a-failed-disk.md)
- [A store of the stand-in passed `--session-memory`](stand-in-step-was-charged-late.md)
- [A build of hundreds of shards took a small node past its memory](replicas-threads-passed-the-memory-limit.md)

## Hangs

- [Renaming a view's function deadlocks with a renaming of its table's column](renamings-of-one-view-deadlock.md) **(open)**
- [A fresh full dump that several jobs restore leaves a view's index stale](parallel-restore-leaves-a-view-stale.md) **(open)**
- [The watcher's logins piled up behind a lock](watchers-logins-piled-up.md)
- [After a column's `n_distinct` was set, a full dump restored a stale index](tuning-n-distinct-makes-a-full-dump-restore-a-stale-index.md)
- [A restart of the accepted successor lets a second promoted host depose it](a-restart-of-the-successor-lets-a-second-promoted-host-depose-it.md) **(open)**
- [Two searches in one statement can take over 30 s after a bulk load, until the table is analysed](two-searches-in-one-statement-hang-after-a-bulk-load.md) **(open)**
- [`top_hits` looked up every id again for each bucket](top-hits-looked-up-every-id.md)
- [The database lost nodes that came back empty at new addresses](the-database-loses-nodes-that-came-back-empty-at-new-addresses.md)
- [A successor refused writes while the connector dialled the dead primary](successor-waited-while-the-connector-dialled.md)
- [A successor that failed the connector's check took no write](successor-that-failed-a-check-took-no-write.md)
- [A successor behind the primary's name took no write while the old primary lived](successor-behind-one-name-took-no-write.md)
- [Stores that are given new addresses for all the nodes, and start before any of them, can split between two clusters](stores-that-start-before-any-node-split-between-two-clusters.md) **(open)**
- [A node that was slow to index failed builds and writes](slow-indexing-failed-writes.md)
- [In an overload, searches that used to be cheap pass admission control, and queue for seconds](searches-that-used-to-be-cheap-pass-admission-and-queue-for-seconds.md) **(open)**
- [A search, the build that it waited for and a migration deadlocked](search-build-and-migration-deadlocked.md)
- [A node that returned led before it had caught up, and commits failed](returning-node-led-before-catching-up.md)
- [`snapdex remove`, run before `adopt` as the manual says, waits for ever](remove-waits-for-ever-before-the-adopt-that-needs-it.md) **(open)**
- [After a crash, older minor releases of PostgreSQL were said to lack commits](relay-stuck-at-a-record-that-a-crash-cut.md)
- [A rebuilt index took over before its merges, and shoppers were refused](rebuild-took-over-before-its-merges.md)
- [A promotion while the standby's worker was away cost a rebuild at `COMMIT PREPARED`](promotion-missed-a-prepared-transactions-spool.md)
- [`pg_repack` of a view's table aborts plain inserts in a deadlock](pg-repack-of-a-views-table-aborts-plain-inserts-in-a-deadlock.md) **(open)**
- [`pg_repack` locks out a table's readers and writers for a whole rebuild](pg-repack-locks-out-readers-and-writers-for-a-whole-rebuild.md) **(open)**
- [One large row stopped its shard for good on a slow network](one-large-row-stopped-its-shard.md)
- [Long lists of synonyms lengthened every election and restart of the database](lists-of-synonyms-stop-all-commits-after-each-election.md)
- [Health is green before the replicas that `alter_index` adds exist](health-is-green-before-the-added-replicas-exist.md) **(open)**
- [A copy that was restored without privileges refused the application's writes](copy-without-privileges-refused-writes.md)
- [A connector that waited on the old primary missed the promotion](connector-waited-on-the-old-primary.md)
- [After `ATTACH PARTITION` beside a long reader, the connector stalled the table again and again](connector-queued-for-a-whole-table.md)
- [Commits went on at a twentieth of their rate while the database was cut off from two voters of three](commits-slow-down-while-the-database-is-cut-off-from-two-voters.md)
- [A bulk update over a slow link took its shards down](bulk-update-took-its-shards-down.md)
- [Sellers' bulk edits put the replicas ever further behind, and no search was answered](bulk-edits-outran-the-replicas.md)
- [A build over a slow link deposed the store that was building](build-deposed-the-leading-store.md)
- [`alter_index` of several tables passes the limit on replicas, so that nobody can build an index](alter-index-of-several-tables-passes-the-limit-on-replicas.md) **(open)**
- [A starved node's 503 on `GET /` turns away clients that read its version first, and fails liveness checks](a-starved-node-turns-away-clients-that-read-its-version-first.md) **(open)**
- [A standby that was cloned, rewound or stopped while all the nodes were replaced can never take over, unless it gets a new `snapdex.nodes`](a-standby-that-is-cloned-after-the-nodes-were-replaced-can-never-take-over.md) **(open)**
- [A standby never learnt that all the nodes had moved](a-standby-never-learns-that-the-nodes-have-moved.md)
- [A quick search can time out while it builds a commoner term's summary](a-small-search-times-out-building-another-terms-summary.md) **(open)**
- [While a long statement runs, or a standby is down, the searches of a view with a busy shared row all time out, and its disks fill](a-plain-report-stops-the-searches-of-a-view-with-a-busy-shared-row.md) **(open)**
- [A node that is out of file descriptors sleeps in every larger search](a-node-out-of-files-sleeps-in-every-larger-search.md) **(open)**
- [A half-cut leader and one more bad link stopped all commits](a-half-cut-leader-and-one-more-bad-link-stop-everything.md)
- [A full dump with a materialized view over a search cannot be restored](a-dump-with-a-materialized-report-cannot-be-restored.md) **(open)**
- [A drain never ends if an index's replicas are raised meanwhile](a-drain-never-ends-if-replicas-are-raised-meanwhile.md) **(open)**
- [A distant database never got its epoch back after a restart](a-distant-database-never-gets-its-epoch-back-after-a-restart.md)
- [A backup that is started on the primary's host takes the primary's `snapdex.store` at its next restart, which stops indexed writes and searches](a-backup-that-is-started-beside-its-primary-takes-its-port-at-the-next-restart.md) **(open)**
- [The map's leader gave way to a lost history, and then confirmed nothing](map-leader-gave-way-to-a-lost-history.md)
- [A power cut made the stores forget that they had been restored](power-cut-made-the-stores-forget-a-restore.md)
- [A promoted standby that could not reach the map's leader never got the epoch](promoted-standby-cannot-reach-the-maps-leader.md)
- [A member that is out of date does not find stores that have moved](members-do-not-pass-on-the-stores-addresses.md)
- [A node that has joined does not follow a move while half of its seeds are dead](joined-node-waits-for-dead-seeds.md)
- [A node that had joined forgot the primary of a failover that was undone](joined-node-forgets-an-undone-failover.md)
- [A shard waited for a node that an abandoned map omitted](shard-waits-for-a-node-that-the-map-omits.md)
- [The only store at a new address, or an emptied store at a new address, is not found](moved-store-is-not-found.md)
- [Two disks from before a move left their shard broken](old-disks-from-before-a-move.md) **(partly fixed)**
- [Any role could stop the relay by filling PostgreSQL's lock table](postgres-full-lock-table.md) **(partly fixed)**
- [A backend that is stopped within its commit keeps a new relay from starting](postgres-stopped-committer-keeps-the-relay-down.md)
- [Searches fail while a new relay cannot read a locked catalogue](postgres-searches-wait-for-a-locked-catalogue.md) (partly fixed)
- [The relay was not restarted for up to a minute if it exited while a client connected](postgres-postmaster-sleeps-through-a-relay-exit.md)
- [Rebuilds that followed each other held up a large commit on the stand-in](rebuilds-hold-up-a-large-commit.md)
- [A node lost a SIGTERM if it restarted itself while saving its bookmark](sigterm-lost-in-a-restart.md)
- [Stalls that simulations met once each](stalls-seen-once-in-simulations.md) **(partly fixed)**
- [A store with a damaged checkpoint did not help to outvote an abandoned folder](damaged-checkpoint-outvoted-nobody.md)
- [Two stores waited for an operator when one came back with a backup from before the upgrade](two-stores-wait-for-a-folder-without-nonces.md)
- [Two intact stores of three wait for the third, or for an operator](stores-wait-for-a-third.md) **(open)**
- [After a restart, two nodes of three wait for a dead standby](dead-standby-holds-up-two-nodes.md) **(open)**
- [One copied folder and a dead standby stopped all writes](one-copied-folder-stopped-all-writes.md)
- [After a failover, nodes that all move or all lose their folders do not rejoin](nodes-look-for-the-former-primary.md)
- [`detach` was refused while the map was down](detach-was-refused-while-the-map-was-down.md)
- [A store that moves back waits for another, which cannot catch up without it](store-that-moves-back-waits-for-one-that-needs-it.md)
- [Backups from before the stores moved back do not start at the present addresses](backups-from-before-a-move-back-do-not-start.md)
- [One row that was written while an index was stale made every rebuild fail](a-row-kept-a-lost-index-from-being-rebuilt.md)
- [A shard whose replicas had all lost their Raft logs was never rebuilt](a-shard-without-logs-was-never-rebuilt.md)
- [A change that was cancelled forked the map, and its leader never changed it again](cancelled-change-forked-the-map.md)
- [Keys that were chosen to share a bucket stopped their shard's commits](chosen-keys-shared-a-bucket.md)
- [Under writes, `snapdex cleanup` could wait for ever behind other merges](cleanup-waited-behind-other-merges.md)
- [Another cluster of the same name, or a copy of the cluster, broke the original's indexes](cluster-has-no-identity.md)
- [A node that was cut off from the database opened no pin, ended no long search, and made the feed grow](cut-off-node-relayed-only-snapshots.md)
- [A store with a damaged log waited for a dead store, although its partner had every commit](damaged-log-beside-a-dead-store.md)
- [A damaged batch at the end of an older log file restarted its member for ever](damaged-older-log-file.md)
- [`dev` waited for ever for a rebuild that no operator could start](dev-waited-for-a-rebuild.md)
- [A node whose disk failed as it stood for election was never fully replaced](failed-candidate-never-leaves.md)
- [A group of four could not survive one member down and another restarting](four-voters-made-no-promises.md)
- [One transaction that updated one row many times stopped other commits and searches](hot-row-stops-commits.md)
- [An intact majority of a shard or of the map waited for an operator](intact-majority-waited-for-vouch.md)
- [Nodes that had joined through another node never found a database that had moved](joined-nodes-lost-a-database-that-moved.md)
- [A large commit stopped all other commits to its shard](large-commit-stopped-its-shard.md)
- [Large replies reset the connection between members, and were retried until the timeout](large-replies-reset-the-connection.md)
- [A lost index stopped the commits to its table until an operator rebuilt it](lost-index-is-never-rebuilt.md)
- [The map kept a membership that its group had abandoned](map-keeps-an-abandoned-membership.md)
- [The map took a shard's membership from a disk of an abandoned history](map-took-an-abandoned-membership.md)
- [The map was not made again when no voter had a usable copy](map-without-a-usable-copy.md)
- [Nodes with maps of several histories never agreed on one](maps-of-several-histories-never-agreed.md)
- [An abandoned map from the middle of a drain neither won nor gave way](map-from-a-drain-neither-wins-nor-gives-way.md)
- [A replica of another history held up a majority that could attest](member-of-another-history-held-up-a-majority.md)
- [Members that came back at new addresses were never found, and a reused address kept other nodes from starting](members-at-new-addresses.md)
- [A node could not join after half of the stores had moved](node-could-not-join-after-stores-moved.md)
- [After a restore, a map of the abandoned history replaced the live one, and the nodes deleted their indexes](old-map-outranks-the-live-one.md)
- [One client could use up every other client's pins](one-client-uses-up-pins.md)
- [A node with a disk from when it was alone stopped a cluster of two for good](only-voter-forked-the-map.md)
- [A million truncations stopped `TRUNCATE` for everybody](postgres-a-million-truncations.md)
- [A client that read nothing could keep a new relay from starting](postgres-client-keeps-its-fence.md)
- [A clock that was once ahead kept a new server from building any index](postgres-clock-was-ahead.md)
- [`COMMIT PREPARED` needed a privilege, or waited for itself](postgres-commit-prepared-needs-a-view.md)
- [After a switchover, the old primary's slot kept all WAL](postgres-demoted-primary-keeps-wal.md)
- [The slot of a dropped database kept all WAL](postgres-dropped-database-keeps-wal.md)
- [A healthy relay lost its slot, and every index with it](postgres-healthy-relay-loses-its-slot.md)
- [Any role could stop searches by holding the lock on `snapdex.indexes`](postgres-held-lock-on-the-catalogue.md)
- [One role could use up the replicas, and so stop `TRUNCATE` for everybody](postgres-one-role-uses-up-replicas.md)
- [A prepared transaction and a lost index waited for each other](postgres-prepared-beside-a-lost-index.md)
- [After a promotion on another host, indexed tables could not be written](postgres-promoted-standby-cannot-write.md) **(open)**
- [Any role could stop searches by queueing for the lock on `snapdex.indexes`](postgres-queued-lock-on-the-catalogue.md)
- [A starting relay waited without limit for things that a running one ignores](postgres-relay-start-waits.md)
- [A relay that waited to start kept all WAL](postgres-waiting-relay-keeps-wal.md)
- [A power cut while the log was being rewritten kept a lone store from ever starting again](power-cut-during-a-log-rewrite.md)
- [A client with no key could make a node refuse every search](public-routes-read-bodies.md)
- [A recovering replica waited for ever for a leader that had died](recovering-member-waited-for-a-dead-leader.md)
- [A repeated `_source` parameter held a thread for minutes](repeated-source-parameter.md)
- [After a restore, every replica of a shard could end with a checkpoint that no log continues](replicas-copied-an-older-checkpoint.md)
- [A survivor that restarted while a dead node was being replaced stopped commits for good](restart-during-a-replacement.md)
- [A restored database could build no index until every node's folder was emptied](restored-database-fenced-by-its-nodes.md)
- [`snapdex.scan` could not be stopped while it printed](scan-printed-without-limits.md)
- [Searches ran on after their caller had gone](searches-outlived-their-callers.md)
- [A store that crashed while it set its files aside restarted for ever](set-aside-cut-short.md)
- [A shard whose replicas had all forgotten its move was never given up](shard-forgot-its-move.md)
- [An index build beside a large commit stopped all other commits](stand-in-build-beside-large-commit.md)
- [On the stand-in, a large commit delayed other bulk commits](stand-in-bulk-commits-wait.md)
- [A commit of a few costly rows stopped all other commits for seconds](stand-in-costly-rows-stop-commits.md)
- [DDL in a large commit, or `CREATE INDEX`, stopped all other commits](stand-in-ddl-stopped-commits.md)
- [One CREATE TABLE stopped every commit for good](stand-in-definition-too-large-for-the-log.md)
- [Dropping a large table stalled all other commits](stand-in-drop-stalled-commits.md)
- [A long JSON path kept a thread of the store for hours](stand-in-json-path.md)
- [Many waiters or many open snapshots stopped all commits](stand-in-long-queues-stopped-commits.md)
- [An `INSERT` with many `DEFAULT`s kept its thread for minutes](stand-in-many-defaults.md)
- [A short valid statement was parsed for ever, and a few stopped all SQL](stand-in-parsed-for-ever.md)
- [Rolled-back stores did not give way to the latest folder if a table had an index](rebuild-kept-rolled-back-stores-from-giving-way.md)
- [The stand-in had no limit on a transaction's rolled-back ranges](stand-in-rolled-back-ranges.md)
- [One row could keep a thread for a minute, whatever its statement's timeout](stand-in-rows-ignored-timeouts.md)
- [`snapdex.scan` ran on long after it had been cancelled](stand-in-scan-ran-on.md)
- [Comparisons of long values kept a thread of the store, and could not be cancelled](stand-in-uncounted-comparisons.md)
- [A store that had not heard of a loss did not give way to the latest folder](store-that-missed-the-loss-did-not-give-way.md)
- [A store that moved back to an earlier address stopped itself](store-that-moved-back-stopped-itself.md)
- [A replica that was stuck at the very commit at which the others failed kept its index from being rebuilt](stuck-replica-at-the-failed-commit.md)
- [After a restore, a replica that was stuck behind two failed ones kept its index from being rebuilt](stuck-replica-seemed-sound.md)
- [One folder from an abandoned history stopped a shard of two copies for good](tied-histories-stopped-a-group-of-two.md)
- [A shard of an unfinished rebuild could stop other sessions' commits](unfinished-rebuild-stops-commits.md)
- [A file that gave EIO restarted its process every five seconds, for ever](unreadable-file-restart-loop.md)
- [A panic in a background task would have stopped commits under green health](unwatched-background-tasks.md)
- [`snapdex vouch` was refused while a group waited, if every process answered](vouch-refused-while-a-group-waits.md)
- [The procedure for restoring PostgreSQL brought back a list of nodes that were gone](postgres-restore-brought-back-old-settings.md)
- [A drain was accepted just before its shards got another copy, and never ended](drain-accepted-before-a-copy-was-added.md)
- [Any role could take the connector's lock](any-role-could-take-the-connectors-lock.md)
- [`snapdex cleanup` never ends beside a full disk](cleanup-never-ends-beside-a-full-disk.md)
- [The status did not say that a new slot waited for a transaction](connector-did-not-say-what-its-slot-waited-for.md)
- [A restarted connector stood by for its own dead session](connector-stood-by-for-its-dead-session.md)
- [Dropping an index whose shard was down did not free the others](connector-ignored-a-drop-behind-a-dead-shard.md)
- [`wait_for_index` never returned if an idle session had been closed](connector-lost-the-end-of-a-build.md)
- [WAL that could not be decoded stopped every index for good](connector-retried-undecodable-wal-for-ever.md)
- [The connector took a WAL archiver for a standby](connector-took-an-archiver-for-a-standby.md)
- [A long `filter_path` hung a node](long-filter-path-hung-a-node.md)
- [A restart with a new list of nodes needs an operator](new-list-of-nodes-needs-adopt.md)
- [One transaction's tokens refused its role's other sessions](one-transactions-tokens-refused-its-role.md)
- [An uncommitted bulk edit kept the connector's index stale](open-bulk-edit-cost-the-connectors-index.md)
- [A writer's searches of a view stalled every other search](overlay-stalls-other-searches.md)
- [Readers queued behind `drop_index` during a report](readers-queued-behind-drop-index.md)
- [Replacing a dead node filled the others' disks, and the index stayed down](replacement-filled-the-survivors-disks.md)
- [A report kept the connector's index down after an empty partition was attached](report-kept-the-connectors-index-down.md)
- [A rolled-back build left its table's writes dependent on the nodes](rolled-back-build-left-a-table-dependent-on-the-nodes.md)
- [One seller's searches filled `--change-memory`](searches-of-own-edits-filled-the-change-memory.md)
- [Small `regexp` searches stopped a node](small-regexps-stopped-a-node.md)
- [A search in SQL waited for ever for a frozen connector](sql-search-waited-for-a-frozen-connector.md)
- [A search through `dblink` outlasted `statement_timeout` by 9 s](dblink-outlasted-the-statement-timeout.md)
- [One node whose disk hung stopped every move in the cluster](stalled-disk-stopped-every-move.md)
- [A node whose disk hung was sent the same entries without end](hung-disk-was-sent-gigabytes.md)
- [One node whose disk hung kept the other two from electing a leader](hung-disk-blocked-an-election.md)
- [After a restart, a view replayed a burst of commits one at a time](view-replayed-a-burst-commit-by-commit.md)
- [A new virtual column stopped the application's updates](virtual-column-stopped-updates.md)
- [A server that lost its folder took no indexed commit](lost-folder-stopped-indexed-commits.md)
- [Promoting a standby that had been away needed an operator](absent-standby-needs-an-operator.md)
- [Any role could stop every build by locking snapdex.indexes](any-role-could-stop-every-build.md)
- [A view's searches timed out while a shared row kept changing](busy-shared-row-timed-out-searches.md) (partly fixed)
- [Stalled searches made every indexed commit fail](commits-wait-for-searches.md)
- [With the connector, a dump without privileges stopped the writes of other roles](connector-dump-without-privileges.md)
- [The connector's upgrade waited for reports, and stopped the restore of earlier dumps](connector-upgrade-altered-released-objects.md) (partly fixed)
- [The connector missed a partitioned table's column list, and waited for unrelated tables](connector-misjudged-other-publications.md)
- [A new slot waited for writers whose searches waited for it](new-slot-and-searches-waited-for-each-other.md)
- [Under the connector, a new partition's build and the table's searches waited for each other](new-partition-and-searches-waited-for-each-other.md)
- [The connector's rebuilds waited for writers that did not concern them](connector-waits-for-unrelated-writers.md) (partly fixed)
- [Dropping an index freed no full disk](dropping-an-index-freed-no-full-disk.md)
- [Two emptied nodes never rejoined after a failover](emptied-nodes-after-a-failover.md)
- [A connector that froze in a build kept its table's lock](frozen-connector-kept-its-tables-lock.md)
- [After suspend_index, writers waited for rebuilds that could not succeed](hopeless-rebuilds-held-up-writers.md)
- [Costly patterns in a key's filter stalled other clients](keys-patterns-stalled-other-clients.md)
- [One large document failed every search of its shard, under green health](large-document-failed-every-search.md)
- [A rolled-back build tied its table to the nodes whenever that was locked](locked-table-passed-for-one-being-built.md)
- [A new partition of a stale index took a row that stopped its rebuild](new-partition-took-a-row-that-stopped-the-rebuild.md)
- [A node that was down had no room to catch up](no-room-to-catch-up.md)
- [Overlapping long writers kept a stale index from being rebuilt](overlapping-writers-kept-an-index-stale.md)
- [A paused relay can hold up commits to other tables](paused-relay-holds-up-other-commits.md) **(open)**
- [A rebuild without room took the cluster down](rebuild-without-room-took-the-cluster-down.md)
- [A standby that was cloned again passed for enrolled](recloned-standby-passes-for-enrolled.md)
- [Replacing a function or renaming a label locked readers out](redefinition-locked-readers-out.md)
- [Releasing a pin freed nothing on a low disk](released-pin-kept-a-disk-full.md)
- [Loading a dump of the data damaged the connector's log](reloaded-dump-damages-the-connectors-log.md)
- [A returning connector needed an operator if its successor had died](returning-connector-needs-an-operator.md)
- [A rolled-back load kept the disks full](rolled-back-load-kept-the-disks-full.md)
- [The rollback of a load that had searched freed no exhausted disk](searched-load-kept-the-disks-full.md)
- [A view's rebuild replaced its index although it did not fit](views-rebuild-committed-before-it-fitted.md)
- [Searches on a new standby stopped the replay that they waited for](searches-stop-a-new-standbys-replay.md)
- [A second failover soon after the first needed an operator](second-failover-needs-an-operator.md)
- [Searches in SQL failed while one node was cut off from its peers](sql-searches-go-to-a-cut-off-node.md)
- [A stale view took a row that stopped its rebuild](stale-view-took-a-row-that-stopped-its-rebuild.md)
- [A commit of 200 KB cost the connector its index on a disk that was not even low](connector-lost-its-index-on-a-short-disk.md)
- [On low disks, one commit cost the connector its index, or held up every deletion](connector-stopped-at-the-reserve.md)
- [A row of 80 KB that a node could index kept the connector's index stale](row-limit-refused-rows-that-fit.md)
- [One costly row keeps the connector's index stale](costly-row-keeps-the-connectors-index-stale.md)
- [Deletions can wait behind work that needs disk space](deletions-wait-on-low-disks.md) **(partly fixed)**
- [`snapdex drain` never ended beside a full disk](drain-never-ended-beside-a-full-disk.md)
- [A table that only a view's unmapped column reads took no write while the map was down](unmapped-columns-table-needed-the-cluster.md)
- [`snapdex detach` always failed while the first node was cut off from the database](detach-asked-only-a-cut-off-node.md)
- [A connection that was reset during a replica's move stopped its shard's commits for good](new-voter-never-got-its-promotion.md)

## Other broken promises

- [The connector's `wait_for_index` repeated an old error after a later build had succeeded](wait-for-index-repeats-an-old-error-while-the-index-serves.md)
- [A writer's search got 22023 for another transaction's change](writer-was-blamed-for-anothers-change.md)
- [With the connector, on PostgreSQL 15.20, widening an unmapped column costs a rebuild](widening-an-unmapped-column-rebuilds-the-index-on-postgresql-15-20.md) **(open)**
- [`wait_for_index` repeated an old error](wait-for-index-repeated-an-old-error.md)
- [`verify` and `rebuild` need `DATABASE.TABLE` for a table outside `snapdex.database`, and do not say so](verify-and-rebuild-do-not-find-a-table-of-another-database.md) **(open)**
- [The refusal of a migration advises `drop_index`, where `rebuild_index` would avoid an outage](the-refusal-of-a-migration-advises-a-needless-outage.md) **(open)**
- [The top products by a sum of doubles were refused on idle nodes](sums-of-doubles-outgrew-a-round.md)
- [The slot that was left on a former primary kept it from being synchronised](slot-on-a-former-primary-was-not-synchronised.md)
- [The connector refused the certificates of PostgreSQL's manual](self-signed-database-certificate-was-refused.md) **(partly fixed)**
- [Searches that fail with a scoped key are in no metric, so their alert cannot fire](searches-that-fail-with-a-scoped-key-are-in-no-metric.md) **(open)**
- [Planning `snapdex.hits` computes its body, which can fail a statement that would never have made the call](planning-hits-computes-a-body-that-the-statement-never-uses.md) **(open)**
- [`snapdex.hits` worked out names and inner hits that it never returns](hits-worked-out-names.md)
- [`snapdex.hits` with 16 sort keys is refused once it has over 10,000 matches](hits-with-sixteen-sort-keys-fail-at-the-second-page.md) **(open)**
- [Health called an index lost just after it had been built](health-called-a-new-index-lost.md)
- [The connector went to another server than `psql`](connector-went-to-another-server-than-psql.md)
- [A restore failed on a trigger that the connector had added](connector-added-a-restores-triggers.md)
- [`alter_index` beside a shard that was down cost a rebuild](alter-index-beside-a-dead-shard-cost-a-rebuild.md)
- [`adopt` can report a failure though it has taken effect](adopt-reports-a-failure-though-it-has-taken-effect.md) **(open)**
- [An open `GRANT` on a column failed a build at its end](a-grant-on-a-column-fails-a-build-at-its-end.md)
- [With the connector, a `GRANT` of a column that had just been added could fail](a-grant-of-a-new-column-fails-when-the-connector-marks-it.md)
- [With the connector, one `UPDATE` by two searches is refused for the rows that it has changed itself, past 20,000](a-bulk-edit-by-two-searches-is-refused-for-its-own-changes.md) **(open)**
- [Searches that waited for a dead shard overloaded the healthy ones](searches-of-a-dead-shard-overloaded-the-others.md)
- [Losing one node turned health red, and the status advised `vouch`](lost-node-turned-health-red.md)
- [A retired column's names count against its successor](retired-column-counts-against-its-successor.md)
- [With the connector, `integer` to `bigint` left the index stale](connector-did-not-widen-a-field.md) (partly fixed)
- [`snapdex rebuild DATABASE.TABLE` rebuilt another index](rebuild-took-a-database-for-a-schema.md)
- [The connector's upgrade stopped the subscribers of a publication of all tables](connectors-upgrade-stopped-subscribers.md)
- [A fresh dump of a table that had dropped a column restored a stale index](fresh-dump-with-a-dropped-column-stayed-stale.md)
- [A finished renaming of a label refuses each warm session once](finished-renaming-refuses-a-warm-session.md) **(open)**
- [A cached plan of many partitions took three times as long](plans-noted-every-partitions-name.md)
- [A retired column's names left a restored index stale](retired-columns-names-left-an-index-stale.md)
- [A refusal closed its connection without saying so](refusal-closed-a-connection-unannounced.md)
- [Going back to 0a4003d0 by the manual lost every scoped key](going-back-lost-the-keys.md)
- [A standby's search waited for a dead primary once for each time zone](standby-waited-for-each-time-zone.md)
- [A certificate that is signed with RSA-PSS and SHA-384 failed searches in SQL with no reason](pss-certificate-cannot-be-bound.md)
- [The connector refused searches in Moldova's time zone](connector-refused-a-time-zone.md)
- [The connector's slot stopped `pg_upgrade`](connectors-slot-stopped-pg-upgrade.md)
- [Under the connector, an idle transaction held back all cleanup](idle-transaction-held-the-connectors-cleanup.md)
- [The connector's tokens could fill the lock table](connectors-tokens-filled-the-lock-table.md)
- [One lost packet failed a search in SQL under the connector](lost-packet-failed-a-search-through-dblink.md)
- [`snapdex status` showed the old addresses of stores that had moved](status-showed-old-addresses.md)
- [A folder from when a node was alone could cost a cluster of two its index](only-voter-costs-two-nodes-their-index.md)
- [A tie between two histories of a shard was decided by the nodes' ids](tie-between-shards-decided-by-id.md)
- [Small faults of the extension that had no reproduction](postgres-small-things.md)
- [A build called a healthy table corrupt after a cursor had failed](postgres-build-refused-after-a-failed-cursor.md)
- [A search in a rule got 40001, which is not among a search's errors](postgres-search-in-a-rule-got-40001.md)
- [A replica took its abandoned checkpoint for the copy that was to replace it](abandoned-checkpoint-passed-for-its-replacement.md)
- [An aborted transaction's side records stayed on disk](aborted-side-records-stayed-on-disk.md)
- [A row was refused for want of disk space after health had turned green](row-refused-by-an-old-report.md)
- [Suspicions about a node's memory, copies and health](suspicions-about-nodes.md) **(open in part)**
- [A REPEATABLE READ transaction could not search its own new index](builder-could-not-search-its-index.md)
- [A builder's search was refused with the wrong error](builder-got-the-wrong-error.md)
- [An index that could never answer again was yellow, and took commits](dead-index-is-yellow.md)
- [A deposed store reported a dropped index as lost](deposed-store-reported-a-lost-index.md)
- [A replica that had failed went on leading, was never repaired, and gave its state to its peers](failed-replica-is-never-repaired.md)
- [A node at rest sometimes kept 30% more memory than a fresh one](huge-pages-kept-memory.md)
- [A member that was left out acknowledged entries of the new history](left-out-member-acknowledged-a-new-history.md)
- [A partner that had been left out made a sound replica delete itself](left-out-partner-made-a-sound-replica-give-way.md)
- [The link gave up healthy indexes on the word of a map that it had rejected](link-believed-an-outnumbered-map.md)
- [A search of many rounds was charged for frames that had been freed](long-search-was-charged-for-its-frames.md)
- [A move and a rolled-back disk made a second group](move-made-a-second-group.md)
- [An `_msearch` outlasted its `timeout`, and `_count` ignored the one in its body](msearch-outlasted-its-timeout.md)
- [One disk from when a node was alone outvoted the two others](only-voter-outvoted-its-group.md)
- [An `ALTER TABLE` that was rolled back stopped every writer of its table](postgres-abandoned-build.md)
- [A build after a search in the same transaction was refused as too old](postgres-build-after-a-search.md)
- [`REINDEX CONCURRENTLY` made a pin's long values unreadable](postgres-concurrent-reindex-of-toast.md)
- [`COPY` needed `EXECUTE` on `snapdex.capture`](postgres-copy-needs-execute.md)
- [A first build failed in a migration's transaction](postgres-first-build-in-a-migration.md)
- [Another extension's internal trigger was taken for ours](postgres-foreign-internal-trigger.md)
- [Health was green while a new relay could not answer searches](postgres-health-misses-a-locked-catalogue.md)
- [An index that committed with the extension could be stale at once](postgres-index-made-with-the-extension.md)
- [The relay took the last entries of a crowded lock table once a second](postgres-lock-reserve-took-the-last-entries.md)
- [One role could use up every other role's tokens](postgres-one-role-uses-up-tokens.md)
- [`pg_upgrade` failed beside the relay](postgres-pg-upgrade.md)
- [A build was falsely refused after a failed first build and a `TRUNCATE`](postgres-reload-after-a-failed-build.md)
- [A token under READ COMMITTED held back all cleanup](postgres-token-holds-all-cleanup.md)
- [A replica kept a checkpoint of an abandoned history, and skipped committed entries](replica-kept-a-checkpoint-of-an-abandoned-history.md)
- [`snapdex.scan` refused a small page of a `composite` over several long arrays](scan-refused-a-small-page-of-a-composite.md)
- [A search that panicked on one replica was not tried on another](search-that-panics-is-not-retried.md)
- [Small faults and suspicions that had no reproduction](small-things.md)
- [A lone search from SQL failed when a rebuild with another mapping overtook it](sql-search-failed-during-a-rebuild.md)
- [A dead client with a megabyte of unread input kept its locks](stand-in-dead-client-kept-locks.md)
- [`snapdex rebuild` could rebuild another table's index](rebuild-took-another-table.md)
- [asyncpg could not connect to the stand-in](stand-in-encoding-in-quotes.md)
- [A reader that dropped its table behind another `DROP` got a needless 40P01](stand-in-false-deadlock.md)
- [The `snapdex.*` functions ignored `lock_timeout` on the stand-in](stand-in-lock-timeout.md)
- [A very wide `VALUES` made the stand-in send a malformed message](stand-in-wide-values.md)
- [A table called `_pins` or `_nodes` could not be verified](table-named-like-an-endpoint.md)
- [During a move, the wrong members decided between histories](target-members-outvoted-the-voters.md)
- [A tie between two maps was decided by the nodes' ids](tie-of-maps-ignored-the-database.md)
- [Two drains were both accepted although they left too few nodes](two-drains-accepted.md)
- [A member that had just restarted reported a perfect disk, so the leader handed over to it](unmeasured-disk-looked-perfect.md)
- [`snapdex verify` could not reach a table in another schema](verify-compared-the-wrong-table.md)
- [`snapdex verify` could not check wide rows](verify-failed-on-wide-rows.md)
- [`snapdex verify` called an index equal to its table without having compared a value](verify-passed-without-values.md)
- [One rolled-back disk and a partition cost an index](witness-cost-an-index-in-a-simulation.md)
- [A build called a table corrupt that a failed cursor had rewritten](postgres-build-refused-after-a-failed-rewrite.md)
- [One old disk can cost a rebuild if a deposed leader attests](attested-entry-was-overwritten.md) **(open)**
- [The death of a node can make a new cluster's leading store hand over](needless-handover-in-a-new-cluster.md)
- [A refused row closed its transaction's earlier tokens, and outlived its savepoint](refused-row-closed-an-earlier-token.md)
- [A row that a low disk refused outlived its savepoint, unless there was a token](refused-row-outlived-its-savepoint.md)
- [Changing the keys of 12,000 rows passed the limit of 20,000 rows](changed-keys-counted-twice.md)
- [`rebuild` and `verify` failed under the database's settings](commands-obeyed-the-databases-settings.md)
- [The connector's cleanup overtook an imported snapshot](connector-cleanup-overtook-an-imported-snapshot.md)
- [Under the connector, searches in SQL failed as a rebuild took over](connector-rebuild-failed-searches-in-sql.md)
- [Asking for a rebuild refused an open transaction's own edits](connector-rebuild-refused-own-edits.md)
- [Under the connector, `VACUUM FULL` ended a report's searches](vacuum-full-ended-a-connectors-report.md) (partly fixed)
- [Under the connector, `REINDEX CONCURRENTLY` of an expression ended a report](concurrent-reindex-ended-a-connectors-report.md)
- [The connector refused a loop over hits, though no name had changed](connector-refused-a-loop-over-hits.md) (partly fixed)
- [The connector blamed the triggers of an index that had been dropped](connector-blamed-the-triggers-of-a-dropped-index.md)
- [The connector lacked the edits of a transaction that took a token while it was starting](connector-lacked-the-edits-of-a-token-before-its-slot.md)
- [Health was green while a dead standby stopped the connector's searches](green-while-a-standby-stopped-the-connectors-searches.md)
- [Under the connector, a migration's searches failed with "more than one row"](connectors-search-met-two-versions-of-a-catalogues-row.md)
- [Under the connector, an old snapshot was told for ever that a rebuilt index was stale](old-snapshot-was-told-that-the-index-is-stale.md)
- [`rebuild_index` deadlocked with the connector](rebuild-deadlocked-with-the-connector.md)
- [The connector refused a deferred trigger's search of its own write](connector-refused-a-deferred-triggers-search.md)
- [A transaction's search of its edits still failed after an outage](connector-remembered-an-outage-for-own-edits.md)
- [Copies of a template came without their indexes](copies-came-without-their-indexes.md)
- [`keys create` made a key that it never showed, and `keys revoke` denied one that it had revoked](keys-command-was-sent-twice.md)
- [A table that was moved into place did not get the plain name](moved-table-did-not-get-the-plain-name.md)
- [A new `CHECK` constraint refused running reports on a partitioned table](new-check-refused-reports-on-partitions.md)
- [An index with a collation, dumped on 86db9f1a, was never built](old-dump-with-a-collation-was-never-built.md)
- [One escaped NUL failed the connector's `snapdex.hits`](one-nul-failed-the-connectors-hits.md)
- [A policy with over 1,024 dates failed every search](policy-with-many-dates-failed.md)
- [A prepared search failed if it had waited for a migration](prepared-search-failed-behind-a-migration.md)
- [After a rename on a stale index, later DDL was refused](rename-on-a-stale-index-refused-later-ddl.md)
- [A partial `--clean` restore that was run twice dropped a definition](repeated-partial-restore-dropped-a-definition.md)
- [A migration that altered a table and replaced a view's function deadlocked with readers](replacing-a-function-deadlocked-with-readers.md)
- [Restoring only a view with `--clean` dropped its definition](restore-of-a-view-dropped-its-definition.md)
- [Row-level security on a view's unmapped table was ignored over HTTP](row-security-of-an-unmapped-table-was-ignored.md)
- [A `--schema-only --clean` restore dropped every definition](schema-only-restore-dropped-every-definition.md)
- [Renaming a schema gave an index another table's name](schema-rename-gave-an-index-another-tables-name.md)
- [A scroll failed after its table had been renamed twice](scroll-failed-after-two-renames.md)
- [One client's scrolls used up everybody's](scrolls-counted-as-one-clients.md)
- [A second connector cancelled its own healthy searches](successor-cancelled-healthy-searches.md)
- [Text beyond ASCII counted twice against a view's limits](text-of-a-view-counted-twice.md)
- [A token outlived a rollback to an earlier savepoint](token-outlived-its-savepoint.md)
- [An unbuilt index did not follow its table's name](unbuilt-index-did-not-follow-its-tables-name.md)
- [`verify` and `rebuild` failed through PgBouncer](verify-through-pgbouncer.md)
- [`integer` to `bigint`, or a key with other columns, was refused](wider-type-or-new-key-was-refused.md)
- [Replacing a domain's constraint deadlocked with a build](build-deadlocked-with-a-domains-constraint.md)
- [A cancelled search ran on, and could fail its connection's next write](cancelled-search-ran-on-in-an-open-session.md)
- [A view that called `split_part` on a `citext` was stale after the upgrade](citext-functions-were-refused.md)
- [Cleanup overtook a lagging standby that restarted](cleanup-overtakes-a-restarted-standby.md)
- [Default privileges on schemas made CREATE EXTENSION fail](default-privileges-refused-the-extension.md)
- [A deposed primary's standby was told to rebuild](deposed-primarys-standby-told-to-rebuild.md)
- [An idle writer's finished portal stopped all cleanup](finished-portal-stopped-cleanup.md)
- [Under the connector, a function's inserts took quadratic time](functions-inserts-take-quadratic-time.md)
- [Under the connector, a long statement in a function took quadratic time](long-statements-take-quadratic-time.md)
- [Health was yellow while every commit failed](health-was-yellow-while-every-commit-failed.md)
- [Cleanup overtook a snapshot that was imported on a standby](imported-snapshot-on-a-standby.md)
- [A node that was still joining called itself cut off](joining-node-calls-itself-cut-off.md)
- [The status counted no lost commit if the failover cost a rebuild](lost-commits-of-a-replaced-index.md)
- [The status of a new cluster called running nodes down](new-cluster-called-running-nodes-down.md)
- [One index that could not be built left a template's copy without the rest](one-failed-index-stopped-a-copys-builds.md)
- [Under the connector, a writer could not search its edits after a column was replaced](own-edits-refused-after-a-column-was-replaced.md)
- [A policy with over 1,024 dates failed on a field with a format](policy-with-many-dates-and-a-format.md)
- [A transaction that was prepared during a standby's base backup cost every index](prepared-during-a-base-backup.md)
- [`snapdex rebuild` did not find an index outside the database `postgres`](rebuild-did-not-find-its-index.md)
- [`CREATE OR REPLACE VIEW` deadlocked with a writer](replacing-a-view-deadlocked.md)
- [A restarted standby called a new snapshot too old](restarted-standby-calls-a-snapshot-too-old.md)
- [A savepoint from before a restart made a standby call a new snapshot too old](savepoint-made-a-standbys-snapshot-too-old.md)
- [A search during a failover was told to rebuild a sound index](search-during-a-failover-is-told-to-rebuild.md)
- [A power cut under Patroni rebuilt every index](single-user-recovery-rebuilds.md)
- [On the stand-in, a pin outlived its index or an upgrade](stand-in-pin-outlived-its-index.md)
- [A standby never synced a prepared transaction's file](standby-never-synced-spools.md)
- [Restarting a standby before its promotion rebuilt every index](standby-restart-rebuilds.md)
- [A paused node undid later settings and drains](paused-node-undid-later-commands.md)
- [A restart through standby mode under writes rebuilt the index](restart-through-standby-mode-under-writes.md)
- [A restart of a standby's worker ends its reports](standby-worker-restart-ends-reports.md) **(open)**
- [The status advised adopting a detached copy](status-advises-adopting-a-detached-copy.md)
- [`TRUNCATE` of a view's table deadlocked with a writer](truncate-of-a-views-table-deadlocked.md)
- [`verify` advised adopting a deposed primary](verify-advises-adopting-a-deposed-primary.md)
- [`verify` did not take a table's name](verify-did-not-take-a-tables-name.md)
- [`verify` called a right index wrong during a swap of names](verify-during-a-swap-of-names.md)
- [`verify` did not say how to reach a database without TLS](verify-gave-no-advice-on-tls.md)
- [`verify` reached a deposed primary, and advised adopting it](verify-reached-a-deposed-primary.md)
- [`verify` could not read an index with `copy_to`](verify-selected-a-copy-to-field.md)
- [With `hot_standby = off`, prepared transactions' files were kept, or deleted too soon](warm-standby-sweeps-spools-wrongly.md)
- [An automatic rebuild aborted the writer that it waited for](automatic-rebuild-aborted-a-writer.md)
- [Commands that rebuild nothing wait for the writers of a view's other tables](early-locks-of-commands-that-rebuild-nothing.md) (partly fixed)

## Faults of tests

- [The promise checker did not know that a pin ends once its index is gone](test-checker-forgot-that-orphaned-pins-end.md)
- [The promise checker lacked its selects at pins when it was starved](test-checker-lacked-selects-at-pins.md)
- [The comparison with the scan took a documented refusal for a failure](test-paged-on-from-tied-rows.md)
- [The comparison with SQL expected an answer that the connector now refuses](test-began-its-reader-before-a-partition-changed.md)
- [The checker notes Patroni's promotion late, and calls a right answer stale](test-checker-notes-a-promotion-late.md)
- [The checker took the old primary's answers for its successor's](test-checker-took-the-old-primarys-answer-for-the-successors.md)
- [The promise checker blamed a relay that took a higher incarnation late](test-checker-blamed-a-late-incarnation.md)
- [The promise checker expected the database's leader to last through two lost disks](test-checker-expected-the-leader-to-last.md) **(partly fixed)**
- [A test hung up, and still expected its statements to be answered](test-hung-up-before-its-reply.md)
- [One test's child process held the lock of another test's log](test-child-held-a-lock.md)
- [A property test could draw a search that took many minutes](test-drew-a-search-of-minutes.md)
- [The tests of the promise checker falsified a run that differed every time](test-falsified-a-run-that-varied.md)
- [A property test met a panic in the sampler of floats](test-float-sampler-panic.md)
- [The promise checker killed a standby before the connector had recognised it](test-killed-a-standby-before-it-was-recognised.md)
- [The promise checker took a lagging node to have missed commits of every shard](test-lagging-node-missed-every-shard.md)
- [Tests paused the relay while it held PostgreSQL's lock on the WAL](test-paused-the-relay-within-a-lock.md)
- [The benchmark of dead versions could wait for ever](test-released-pins-before-cleanup-was-off.md)
- [A test could restart PostgreSQL before its shared memory was free](test-restarted-postgres-too-soon.md)
- [Two scenarios required a restored database's index to refuse, although it may now repair itself](test-restored-index-had-to-refuse.md)
- [Runs of the promise checker left to chance some things that they must have](test-runs-left-things-to-chance.md)
- [A seed of the simulation no longer replayed exactly](test-simulation-sent-a-real-path.md)
- [The simulation's tests could use up the machine's process ids](test-simulations-used-up-process-ids.md)
- [The promise checker ended a commit's wait for a standby after a guessed time](test-stall-ended-by-a-guess.md)
- [The store's tests lost their leaders because dozens of clusters shared one process](test-stores-shared-one-memory-map.md)
- [The benchmark `varied` sent more searches at once than a node must admit](test-varied-sent-too-many.md)
- [A test ran `verify` while PostgreSQL was still recovering](test-verified-during-recovery.md)
- [A test waited for a checkpoint that need never come](test-waits-for-a-whole-checkpoint.md)
