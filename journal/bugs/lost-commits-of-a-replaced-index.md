# The status counted no lost commit if the failover cost a rebuild

Harm: other
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** Twenty commits were lost, and it said none.

**Cause.** They were in a generation that the new primary did not know. It asked no replica of that, and dropped it within a second.

**Fix.** It asks about every earlier generation in the map, and keeps an unknown one for up to 10 s.

**Test.** `lost_commits_to_an_index_that_only_the_old_primary_had_are_counted`.
