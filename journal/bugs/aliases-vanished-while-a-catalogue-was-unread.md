# Aliases vanished while a catalogue could not be read

Harm: wrong answer
State: fixed

**Found by** an independent tester of clients (a model).

**How it showed.** The relay restarted while `REINDEX TABLE pg_class` was open in one database. A pattern that fitted an alias there counted 5 of 12 rows.

**Cause.** Such a database's indexes were listed by their names at the build, with no aliases, as if that were all.

**Fix.** The snapshot names the unread database. A node then refuses every pattern, and every name that it does not find.

**Test.** `no_pattern_is_answered_while_a_catalogue_cannot_be_read`.

**Cost.** Meanwhile patterns for other databases get 503 too, since an `index_name` can be anything.
