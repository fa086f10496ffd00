# A long JSON path kept a thread of the store for hours

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `a_json_path_cannot_be_cancelled`.

**Cause.** Each step read the rest of the document, and counted none of it.

**Fix.** Each step counts against the limit of 1 GiB for a row.

**Test.** `each_step_of_a_json_path_counts_as_work`.

**Cost.** None.
