# The connector's search locks its table

## The problem

The manual promised that a search sees the same rows as the rest of its statement. Ten known issues broke that promise or came from attempts to keep it, and [the attempts](connector-attempts.md#ddl-after-a-statements-search) had failed.
A review ran each race again with two plain reads in place of a search and a read. That split them in two.

| what commits in between | two plain reads | so |
|---|---|---|
| `TRUNCATE` of a table or a partition, `DETACH`, a swap of tables, a rewrite | agree, since the command waits | it was our bug |
| `ATTACH` | count 1 and 2 | it is PostgreSQL's behaviour |
| a swap of schemas | count 100 and 150 | the same |
| a label's renaming | print `old` and `new` | the same |
| a role's grant | count 25 and 100 | the same |

The promise is now what a plain `SELECT` would see in the search's place. `tests/suite/plain_reads.rs` runs the last four both ways.

## The lock

Each of the five commands was tried after the search, and as a migration that was open already.

| option | the ten races | what else |
|---|---|---|
| no lock | all wrong | |
| `ACCESS SHARE` with no bound | not run | A search with a timeout of 1 s hung for 16 s. |
| a `regclass` argument | not run | PostgreSQL binds it without a lock. In the review, a join read the old table on one side of a swap and the new on the other. |
| `ACCESS SHARE` with `lock_timeout`, and the name looked up again (chosen) | six agree, and four are refused | |

The four are refused because the statement's snapshot is older than the migration that it waited for. The extension takes its lock earlier, and so can answer. The timeout applies to each partition's lock, since only the lock of the whole tree needs no rights on the partitions.

The lock is first tried with `NOWAIT`, so an ordinary search does not parse its body in SQL. It is taken with the caller's rights, because the name must be looked up on the caller's path.

The lock made an eleventh race reachable. `SET ACCESS METHOD` there and back rewrites a table and changes no column, which is how a `READ COMMITTED` search knew a rewrite. Where a second method is installed, such a search now compares the files too, as `REPEATABLE READ` does.

**Costs.** Migrations wait for transactions that have searched, and searches for migrations. A transaction that began before its table's partitions changed could search if it had not used the table, and now cannot, since the search's lock looks like a plan's.

## Cursors

A cursor keeps its tables when the search path changes, and a search looks its name up again. We guessed from the texts of the cursor, the statement and the call stack whether a cursor was running the search, and let namesakes without an index pass. Each guess was beaten: by a view, `cursor_to_xml`, `FETCH"c"`, a loop, and a namesake without an index.

One rule replaces them. A name without a schema is refused if the transaction has a cursor open and has locked another relation of that name. A `FOR` loop over tenants must now give the schema, which is a small change that the error names.
