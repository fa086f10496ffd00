# Failing closed beside PostgreSQL

**The problem.** An outside review made the index serve old rows in four ways: replacing the database with its copy, restoring a
dump's second row into `snapdex.indexes`, running DDL inside a rewrite, and dropping a column through `DISCARD TEMP`. In each, the
extension had missed or misread an event, and took silence to mean that nothing had happened. Handling four more events would have left the fifth.

## The design

An index serves only while three facts hold. Each is checked against state, and not inferred from events.

| fact | where it is recorded | what it catches |
|---|---|---|
| The table has the identity that it had at the build. | the descriptor | rewrites, dropped columns, disabled triggers, another database under the same name |
| The generation has never stopped capturing. | the WAL, and so the relay's checkpoint | a table or a catalogue that is put back as it was; a database that is made again with the same OID |
| The descriptor's row was written by the extension. | the row's `xmin`, repeated in its bytes | rows from a dump |

Events now only *keep an index alive*: they rebuild it, or carry its identity forward. Missing one costs a rebuild and never an answer.

### When to check

| option | verdict |
|---|---|
| In the backend, at each search | Not enough: a search over HTTP has no backend. |
| In the relay, each round, from the relation cache | It needs a lock on each table. And the cache is newer than the round's snapshot, so a `VACUUM FULL` that committed in between would make a sound index stale. |
| **In the relay, from the catalogues' rows at the round's snapshot, when the table's cache entry has been invalidated** | Chosen. A round with no DDL pays for looking at one empty variable. A check is six index scans for each index. |

Invalidation messages are events too, but PostgreSQL's own correctness rests on them, and the check also runs once a second. They are sent
just after a commit becomes visible. In that instant the changed table is still locked and the commit is not acknowledged, so nobody can have seen the change.

### Storage that changes harmlessly

`VACUUM FULL`, `CLUSTER` and `SET TABLESPACE` change the relfilenode and keep the rows. "We heard of no rewrite, so it was harmless" would be the
old mistake again. So a move counts only if the innermost running command is one of those, and only from the very storage that the descriptor has.
Otherwise a `CLUSTER` would hide an unnoticed rewrite before it. The price is that these commands now write `snapdex.indexes`, and that running them
without the library makes the index stale. So does `ALTER DATABASE SET TABLESPACE`, whose WAL record is that of a dropped database.

"Keeps the rows" was too trusting for `CLUSTER`, which can copy by scanning an SQL index and does not check the primary key afterwards. An owner can damage a GiST index with an
expression that updates the table during `CREATE INDEX`, and `CLUSTER` then repeated a row. Refusing such writes would not do, because the damage can be older than our index or have
another cause.

| option | outcome |
|---|---|
| Compare a keyed hash of the live keys before and after (commit 8b3792d) | It cost two more scans, and missed a deleted row that `CLUSTER` repeated for an older snapshot. Dead rows cannot be compared, because a sound copy drops some. |
| Rebuild after every `CLUSTER` | It would refuse all older snapshots, even in the usual case of a B-tree. |
| **Never trust the SQL index: sort for a B-tree, and rebuild after a scan of any other kind** | Chosen. Both mechanisms were there already. |

The damage can also come before a build, and to the primary key itself, so a build has to check that.

| option | outcome |
|---|---|
| Sort the keys, and refuse a repeated one (commit 299d36f) | It passed a B-tree that lacked a row, and so admitted a second row for that key later. An owner can make one by clearing `relhasindex` (see below). |
| Look each row up in the B-tree | Not built. It is random I/O. |
| **Compare a keyed hash of (key, place) between the table and one pass over the B-tree, and check the order** (`pg/key_check.rs`) | Chosen. It needs no sort and no temporary files. |

For a million rows with shuffled keys and two short fields, the building backend used 0.27 s of CPU with no check, 0.40 s with the sort and 0.33 s with the hash (medians of three rebuilds, from `schedstat`, on a busy machine).

Damage that comes after the build, such as a change of collation, is still not noticed. A shard that refused a second live version of a key would cover that.

Pins need rows that are already dead, so a scan of a GiST index that is newer than a pin is refused separately, for any table.

### Catalogue changes that an abort does not undo

We assumed that the catalogues are transactional. But `ANALYZE` and `VACUUM` clear `relhastriggers` and `relhasindex` in place. After `drop_index`, an `ANALYZE` and an abort,
the triggers were back in `pg_trigger`, with the same `xmin`, and never fired again. Refusing `drop_index` while the table is in use would not do: with the extended protocol, a function that is
folded while an earlier statement is bound runs in the same transaction, and `ANALYZE` still believes that it is alone. So removing the triggers gives the row in `pg_class` a new version, which the abort discards.
The flag is also part of the identity now.
`DISCARD TEMP` can drop a key whose type is a temporary domain without `drop_index`, so a write is also refused while `relhasindex` is off.

Both fixes were at first too narrow, for one reason: the relay only samples an identity, so it misses a change that is undone before it looks again.

- `drop_index` is not the only way to drop the triggers. Their table's owner can run `ALTER TRIGGER ... DEPENDS ON EXTENSION`, and drop that extension. After the abort, a write and a `CREATE TRIGGER` left
  the identity as it had been. The new version is now made in the hook that PostgreSQL calls for every dropped object.
- The key was checked when a statement began, and only if the transaction had the table locked exclusively. But `DISCARD TEMP` can drop it in the middle of a statement, through an `INCLUDE` column, and it can be
  added again afterwards. Now the capture of each row checks that the index's own key is the primary key.

A build checks one B-tree, but the identity named only the key's column, so `ADD PRIMARY KEY USING INDEX` could swap in a damaged B-tree. The identity now has the constraint's OID, which `REINDEX CONCURRENTLY` keeps,
and a new constraint causes a rebuild. Checking only the new B-tree would be cheaper, but a function that the same `ALTER TABLE` calls could repeat a key and hide the evidence before the check.
The price is that widening a `varchar` key rebuilds the index too, because PostgreSQL makes the constraint again.

### What it leaves room for

- *Partitions:* a descriptor would have one identity for each partition, and a mismatch would spoil only that one.
- *Several databases:* the WAL already records each generation's database. Whoever checks a database's identities would retire only its generations.
- *Failover:* OIDs, relfilenodes and `xmin`s are the same on a physical standby, and the records of captures are in its WAL. Nothing in an identity names a server or a timeline; that stays the feed's business.

## The other decisions

**Knowing our own triggers.** Every writer must be allowed to execute `snapdex.capture`, and its arguments can be copied from `pg_trigger`. Refusing `CREATE TRIGGER`s that
depend on it fails, because the planner inlines an SQL function that wraps it. An argument of type `internal` would break `pg_get_triggerdef`. So the call is marked in
a field of its node that no SQL text can set. The function also checks that this transaction wrote the rows, so a wrong call could no longer crash the server.

**Pins and concurrent index builds.** Making a build wait for pins would let any HTTP client stall migrations for hours. Refusing the import would race with a build that is
just finishing. Hiding newer indexes from the importer's planner does neither, and is what PostgreSQL does for `indcheckxmin`.

**A row that is seen twice.** A rule's later action can see both the version of its snapshot and its own update of a newer one. Having the replica end the newest version instead
would be wrong when the concurrent update changed no mapped column and so was never sent. Being exact would mean sending every such update that waited for a lock, which is
just what a hot counter does. So that search is refused with 40001. It is the one case here that is refused although SQL has an answer.

**The false "snapshot too old".** A snapshot was placed just before the first commit that it left out, or at the head. Horizons take up positions, so two equal snapshots could
be placed apart, and the earlier seemed not to cover a base at the later. Our first idea was to place registered snapshots again, but pins had the same fault.
A snapshot is now placed *at* the last commit that it includes, which is the same whenever it is worked out.

**Locks.** The relay's main thread queued for `snapdex.indexes` behind a `VACUUM FULL`, which was waiting for any transaction that had run DDL. Readers now let that lock go at once. But
`pg_dump` holds it too, so the relay only ever tries its locks. A session that changes the catalogue waits up to a second after its commit for the relay to read it, or a
`VACUUM FULL` of the database would lock the relay out of the change that it had just made itself.

**Tokens and `VACUUM`.** A slot's `xmin` holds back every database. A token is now held by its own backend's `xmin`, as an exported snapshot is, so a role gains nothing that
`BEGIN ISOLATION LEVEL REPEATABLE READ` did not give it. The cost is that the relay cannot tell that `xmin` from a cursor's, so a READ COMMITTED transaction with a token holds back
all cleanup of the index until it ends. A second worker that only carried an `xmin` would avoid that and would serve for pins too; it was not built.
