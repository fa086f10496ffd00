# An earlier release's data that several jobs load indexes a view without comparing it

Harm: leak
State: open
Found by: an independent tester of the fixes (a model)

**How it showed.** A database had a view without its later condition. `pg_restore --data-only --jobs 2` then loaded a dump of cb9dfb1e, and the view was indexed with its private rows.

**Cause.** That release recorded no query, and its full dumps must restore with no body. A job that loads the definitions cannot tell whether its `pg_restore` has made the view.

**Fix.** None for those dumps. Later ones [are compared](view-with-other-conditions-inherited-an-index.md). A note in the database of each view that a running restore has made might tell, and has not been tried.

**Test.** [`an_old_dumps_data_that_several_jobs_load_goes_by_names`](../../tests/known-issues/operations/an_old_dumps_data_that_several_jobs_load_goes_by_names.py) is expected to fail.
