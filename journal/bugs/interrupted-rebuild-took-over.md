# A `snapdex rebuild` that was interrupted took over anyway

Harm: leak
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** The operator stopped a wrong `--body` with Ctrl-C while the build still waited for a writer. Every hit then showed a password's hash (`an_interrupted_rebuild_replaces_the_mapping_anyway`).

**Cause.** The statement ran outside a transaction block, and PostgreSQL finishes and commits such a statement although its client has gone.

**Fix.** The command runs it in a transaction, and has the server check the connection each second. A connector builds only after the commit, so it still finishes a build that it has been asked for, as the command's help now says.

**Test.** `postgres::commands::a_rebuild_that_is_interrupted_changes_nothing`.

**Cost.** None.
