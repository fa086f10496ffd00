# A table that Citus distributes was counted wrongly

Harm: wrong answer
State: fixed
Found by: trying problems that users had reported with other search engines

**How it showed.** A search counted 10 rows where SQL had 6, under green health.

**Cause.** Citus leaves an ordinary heap under the table's name, and keeps the rows in shards. No trigger of ours fires for those.

**Fix.** Citus records a normal dependency of the table on its extension, which no SQL command can make. That is now refused, and is part of the
table's identity. A TimescaleDB hypertable is refused by TimescaleDB's catalogue, and its first chunk changes the identity by inheriting.

A check of the table's query plan would have needed no knowledge of either extension. But it cannot be read at a snapshot, and an
extension that runs ordinary tables through its own scan would be refused needlessly.

The first fix refused the command that made a hypertable's first chunk, as any DDL that breaks an index is refused. That command is
the application's `INSERT`, so the index now becomes stale instead.

**Test.** `scenarios/postgres/refusals/rows_kept_by_an_extension` writes to the catalogues what those extensions would. It was also checked once
with Citus 13.1 and TimescaleDB themselves.

**Cost.** One more catalogue lookup each time that an identity is read.
