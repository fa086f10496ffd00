# `snapdex.hits` with 16 sort keys is refused once it has over 10,000 matches

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: 10,500. Got: 22023, "[sort] has 17 keys, and the limit is 16". The second page adds `_id` to the sort, and is then held to the caller's limit.

**Cause,** as read from the code or the manual. The second page adds `_id` to the sort, and is then held to the caller's limit.

**Test.** [`hits_with_sixteen_sort_keys_fail_at_the_second_page`](../../tests/known-issues/sql/hits_with_sixteen_sort_keys_fail_at_the_second_page.py) has the steps, and is expected to fail.
