# Row-level security on a view's unmapped table was ignored over HTTP

Harm: broken promise
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** The search key got 200 in place of 403. No protected value was shown.

**Cause.** The identity had only the tables that mapped columns read.

**Fix.** It has the row-level security of all the tables that the view selects from.

**Test.** `the_search_key_is_refused_if_only_an_unmapped_column_reads_a_protected_table`.

**Cost.** Each DDL command makes two more catalogue lookups for each indexed view.
