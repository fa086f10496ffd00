# `verify` did not take a table's name

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** The last step of a restore, `snapdex verify "$TABLE"`, said "no such index" if the index had a `settings.index_name`.

**Cause.** Unlike `rebuild`, it knew only names over HTTP.

**Fix.** It takes any other name for a table's.

**Test.** `postgres::finding_tables::verify_takes_the_name_of_a_table_whose_index_has_another`.

**Cost.** None.
