# A commit that did not fit in memory killed all three stores, and again at every start

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_commit_kills_every_store_at_every_start`.

**Cause.** Nothing limited the committed tables, and `CREATE INDEX` cost nothing until it was applied.

**Fix.** Each table keeps an estimate of its memory. Before a commit is logged, the leader reserves what it will add, including entries in the indexes of concurrent commits, and refuses it with 53200 beyond `--max-tables`. Commits that only delete or drop are never refused.

**Test.** `a_commit_that_the_tables_have_no_room_for_is_refused` and `indexes_that_the_tables_have_no_room_for_are_refused`.

**Cost.** By default the tables may take only half of the machine's memory. Each commit takes one more mutex, twice.
