# Replacing a function or renaming a label locked readers out

Harm: hang
State: fixed
Found by: an independent tester of the fixes to DDL (a model) and an independent tester of the clients and the connector (a model)

**How it showed.** Replacing a view's function waited for an open report, and searches queued behind it. A migration that then altered the table deadlocked with a search. Renaming a label deadlocked with a reader of two indexed tables. Only the last was in a release.

**Cause.** The rebuild locked its table or view exclusively, so that no reader could keep the former definition in its caches.

**Fix.** It locks out only writers, of all the affected indexes together. See [the design](../locks-of-a-build.md).

**Test.** `a_redefinition_neither_waits_for_readers_nor_keeps_them_out` and `a_statement_that_a_redefinition_overtakes_is_refused`.

**Cost.** A search that races the commit gets 42P01, where it used to wait, and so do the later searches of a REPEATABLE READ report. So does a statement that both reads and searches, if it was planned before the commit. Every plan of an indexed table has a few more notes, which was not measured.
