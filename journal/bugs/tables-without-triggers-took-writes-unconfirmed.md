# A deposed primary acknowledged writes to indexed tables that had no triggers

Harm: loss
State: fixed
Found by: a lead from reading the code, which a developer (a model) reproduced

**How it showed.** A primary was cut off and replaced. It took `INSERT` and `TRUNCATE` on a table that had been added to a view whose index was stale, and writes to a restored table and a restored partition whose indexes were not built yet.

**Cause.** Only our triggers told a transaction that it had written an indexed table, and such tables get them at the next build.

**Fix.** A commit also holds the tables that it wrote without triggers against the catalogue. Installing the triggers sooner would have added strong locks to parallel restores.

Two cases are left out, so that work which never needed the cluster still does not. A lone server's restore loads its tables unconfirmed. And while a catalogue is locked exclusively, a session goes by what it last read.

**Test.** `a_deposed_primary_takes_no_write_to_an_indexed_table_that_lacks_triggers`.

**Cost.** Those tables need the epoch. A session reads the catalogue at its first write to a table without triggers, and again after any index has changed. That was not timed.
