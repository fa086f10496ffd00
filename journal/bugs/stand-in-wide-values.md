# A very wide `VALUES` made the stand-in send a malformed message

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `wide_values_break_the_protocol`.

**Cause.** Only `SELECT` checked the limit of 1,664 columns.

**Fix.** `VALUES` checks it too, before it binds anything.

**Test.** `a_list_of_values_has_no_more_columns_than_any_result`.

**Cost.** None.
