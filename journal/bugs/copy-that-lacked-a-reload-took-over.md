# A copy that lacked a reload, a truncation or a drop took over without `--accept-loss`

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A disk snapshot of PostgreSQL was taken. The table was then reloaded and swapped, and the server shut down. A plain `snapdex adopt` accepted the snapshot, and searches went from 500 rows back to 100 (`a_copy_from_before_a_reload_takes_over_without_accept_loss`).

**Cause.** The floor rose only with commits that are in the feed. One that only builds, replaces or drops a generation is not.

**Fix.** It also rises with each commit that announces a change of the catalogue, and with the drop of a database that has an index.

**Test.** `postgres::floors::a_copy_that_lacks_a_change_of_the_catalogue_cannot_take_over`.

**Cost.** None.
