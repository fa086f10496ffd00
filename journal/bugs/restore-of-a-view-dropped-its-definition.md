# Restoring only a view with `--clean` dropped its definition

Harm: broken promise
State: fixed

**Found by** an independent tester of views (a model).

**How it showed.** After `pg_dump -t v` and `pg_restore --clean`, the view had no index.

**Cause.** The definition was remembered when a table lost its key, and a view has none.

**Fix.** It is [kept when the relation is dropped](repeated-partial-restore-dropped-a-definition.md).

**Test.** `a_clean_restore_of_a_view_keeps_its_definition`.

**Cost.** None.
