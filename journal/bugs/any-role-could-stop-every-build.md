# Any role could stop every build by locking snapdex.indexes

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** A role with no privilege ran `CREATE RULE` on `snapdex.indexes`, and a superuser's rebuild waited for as long as that role liked.

**Cause.** PostgreSQL takes that lock before it checks privileges. [Readers passed it](postgres-held-lock-on-the-catalogue.md) by locking the TOAST table instead, but writers queued.

**Fix.** Writers pass in the same way, unless the lock is held or awaited by an owner of the table or of the database. Their commands may be real, and `SET TABLESPACE` copies the rows before it locks the TOAST table. `snapdex.keys` is written by the same code.

A session is judged by the role that logged in, so a superuser's `SET ROLE` still counts as the owner. `pg_dump` still waits for such a lock, as it does for one on any table.

**Test.** `access::locked_tables`.

**Cost.** None, unless the table is locked. A writer then reads the list of locks twice.
