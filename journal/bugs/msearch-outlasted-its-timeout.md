# An `_msearch` outlasted its `timeout`, and `_count` ignored the one in its body

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** With the database down, 200 searches with a timeout of 1 s waited for 25 s (`msearch_outlasts_its_timeout`).

**Cause.** Each search's clock started when its turn came. `_count` read only the URL's parameter.

**Fix.** Every search's timeout counts from the start of the request, and `_count` finds its deadline as `_search` does.

**Test.** `a_timeout_bounds_a_count_and_a_whole_msearch`.

**Cost.** An `_msearch` whose searches together take longer than the timeout now needs a longer one.
