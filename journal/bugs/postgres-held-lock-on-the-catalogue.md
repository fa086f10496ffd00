# Any role could stop searches by holding the lock on `snapdex.indexes`

Harm: hang
State: fixed

**How it showed.** A role without privileges ran `CREATE RULE r AS ON INSERT TO snapdex.indexes DO ALSO SELECT FROM bait`, while it kept its own table `bait` locked, and then rolled back a `TRUNCATE` of an indexed table of its own. Every search failed, DDL on tables without an index waited, and a relay that stopped could not start.

**Cause.** Readers [passed a queued lock](postgres-queued-lock-on-the-catalogue.md), but not one that had been granted. `CREATE RULE` gets its lock, and then waits for the tables of its action, before it checks privileges.

**Fix.** A reader locks the TOAST table instead in both cases. That is what keeps the storage in place, and the lock could be granted just after the old check anyway. It still gives way to a `VACUUM` that is shortening the file, which does not lock the TOAST table.

That left a race. If the holder ended during such a read, and the database's owner ran `VACUUM (TRUNCATE)` before the read was over, it failed with "could not read block", and a relay then restarted.
No hook runs when `VACUUM` is about to shorten a table. So a `VACUUM` that includes this table now loses that option, and the table's own `vacuum_truncate = off` decides. Two other fixes were rejected:

- Catching the error would not do. A page that is read just before the file is cut stays in PostgreSQL's buffers, and makes a later insert fail.
- If readers gave way to any such `VACUUM`, one that queued behind the holder would stop searches again.

**Test.** The scenario `postgres/failures/a_rule_holds_the_catalogue`, and `postgres::vacuum::vacuum_does_not_shorten_the_catalogue_under_a_reader`. That holds up a backend in the same code as the relay runs. The relay's own restart was shown by hand, with SIGSTOP.

**Cost.** `LOCK TABLE snapdex.indexes` no longer keeps Snapdex from reading it. Commands that change an index still wait for the holder.
A `VACUUM (TRUNCATE)` of the whole database no longer shortens other tables that have `vacuum_truncate = off`, unless it names them without `snapdex.indexes`.
The race remains if a superuser changes the table's option, or with a release of PostgreSQL from before mid-2025, where one table's setting could leak to the next in the same `VACUUM`.
An extension that an earlier release created lacks the option, so there a plain `VACUUM` causes the race too, until the operator has [set it](../../docs/upgrade.md#upgrading).
