# A fresh full dump that several jobs restore leaves a view's index stale

Harm: outage
State: open
Found by: an independent tester (a model)

**How it shows.** The index needs a body after `pg_restore --jobs`. A serial restore is fine, and so was cb9dfb1e, which compared no query.

**Cause.** A function with `BETWEEN`, or `IN` on a `varchar`, prints otherwise once it has been restored. And of two overlapping renamings, `follow_views` records only the first, since that has locked a table.

**To try.** Parse and print a body twice, as for the query. Have a worker renew the records.

**Test.** [A known issue](../../tests/known-issues/operations/a_fresh_full_dump_that_several_jobs_restore_leaves_a_view_stale.py).
