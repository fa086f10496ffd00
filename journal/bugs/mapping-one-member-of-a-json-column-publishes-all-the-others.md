# No mapping can show one member of a JSON column and hide another

Harm: security
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: some mapping searches the colour and shows it, and keeps the cost from the search key. Got: the exclusion is refused ("must show all of [attrs] or none"). Without it every hit has the cost, and the build gives no notice.

**Cause,** as read from the code or the manual. `_source` holds a JSON column whole, or not at all.

**Test.** [`mapping_one_member_of_a_json_column_publishes_all_the_others`](../../tests/known-issues/access/mapping_one_member_of_a_json_column_publishes_all_the_others.py) has the steps, and is expected to fail.
