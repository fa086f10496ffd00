# A partial `--clean` restore that was run twice dropped a definition

Harm: broken promise
State: fixed

**Found by** an independent tester of operations (a model).

**How it showed.** A restore of one table was interrupted before its key, and run again. The index was gone.

**Cause.** The definition was remembered only when a built index lost its key, and only in the session's memory.

**Fix.** Whenever a restore drops an indexed table, its row stays in `snapdex.indexes` and awaits a table of that name.

**Test.** `a_clean_restore_keeps_a_definition_that_its_dump_lacks`.

**Cost.** If no such table comes, the row stays, with `-` as its relation. It serves nothing.
