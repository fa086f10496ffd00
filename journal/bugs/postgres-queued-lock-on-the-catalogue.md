# Any role could stop searches by queueing for the lock on `snapdex.indexes`

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A role without privileges queued a `CREATE RULE` behind its own reader, and truncated a table of its own. Every search then failed, and all DDL waited (`queued_rule_stops_searches`). A relay that started behind a queued `VACUUM FULL` never served (`relay_start_waits_for_a_lock`).

**Cause.** PostgreSQL puts a reader behind a command that waits for an exclusive lock, and several commands wait for theirs before they check privileges.

**Fix.** If the lock is being waited for, [or held](postgres-held-lock-on-the-catalogue.md), a reader locks the TOAST table instead. Whatever replaces or drops the storage needs that too, and asks for it only after its checks. Refusing `CREATE RULE` in a hook was rejected: `ATTACH PARTITION` and others do the same, and it would not help beside a `VACUUM FULL`.

**Test.** The scenario `postgres/failures/a_rule_waits_for_the_catalogue`. `postgres/refusals/a_key_dropped_behind_a_lock` used this fault to keep the relay from checking a table, and now uses a `REINDEX`.

**Cost.** `VACUUM` no longer shortens the file of `snapdex.indexes`. Commands that change an index still wait behind the queued one.
