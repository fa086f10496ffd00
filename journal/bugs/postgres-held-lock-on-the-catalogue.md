# Any role could stop searches by holding the lock on `snapdex.indexes`

Harm: hang
State: fixed

**How it showed.** A role without privileges ran `CREATE RULE r AS ON INSERT TO snapdex.indexes DO ALSO SELECT FROM bait`, while it kept its own table `bait` locked, and then rolled back a `TRUNCATE` of an indexed table of its own. Every search failed, DDL on tables without an index waited, and a relay that stopped could not start.

**Cause.** Readers [passed a queued lock](postgres-queued-lock-on-the-catalogue.md), but not one that had been granted. `CREATE RULE` gets its lock, and then waits for the tables of its action, before it checks privileges.

**Fix.** A reader locks the TOAST table instead in both cases. That is what keeps the storage in place, and the lock could be granted just after the old check anyway. It still gives way to a `VACUUM` that is shortening the file, which does not lock the TOAST table.

**Test.** The scenario `postgres/failures/a_rule_holds_the_catalogue`.

**Cost.** `LOCK TABLE snapdex.indexes` no longer keeps Snapdex from reading it. Commands that change an index still wait for the holder.
If the holder ends during such a read, and the database's owner shortens the table with `VACUUM (TRUNCATE)` before the read is over, the read fails, and a relay then restarts. That was shown only by stopping the relay in a debugger.
