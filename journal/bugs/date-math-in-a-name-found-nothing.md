# An index's name with date math silently found nothing

Harm: wrong answer
State: fixed
Found by: independent testers of the clients (models)

**How it showed.** `<logs-{now/y{yyyy}}>` with `ignore_unavailable` counted 0 rows of 5. Also, `a,nope*` was answered although the request had `allow_no_indices=false`.

**Cause.** Such a name was taken for that of a missing index. `allow_no_indices` looked only at the whole list.

**Fix.** Date math is refused. `allow_no_indices=false` holds for each pattern, as in OpenSearch 3.9. Comparing with that showed that its exclusions can miss an index that is named by an alias: `old_*,-old_b` still searches `old_b`. We keep ours, and list the difference.

**Test.** `a_name_is_not_passed_over_unless_the_request_allows_that` in `tests/suite/request_options.rs`.

**Cost.** None.
