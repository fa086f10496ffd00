# A node that returned led before it had caught up, and commits failed

Harm: outage
State: fixed
Found by: an independent tester (a model)

**How it showed.** A node was down while three million rows were loaded. Within 3 s of its start it led its shards again, and commits to them got 57014 (`a_node_that_returns_leads_before_it_has_caught_up_and_commits_fail`). Beside bulk edits, 45% of all commits failed for 95 s.

**Cause.** Leadership went back to the preferred member as soon as that had the log. A new leader could acknowledge nothing until its replica had applied all of that log.

**Fix.** A follower says whether it has over 4 MiB of its log still to deliver. A transfer that can wait does, and one that cannot prefers another member. An election can still choose such a member, so a leader now also reads the headers of unapplied batches from its log, and acknowledges without its replica.

**Test.** `a_preferred_member_that_returns_leads_only_once_it_has_applied_its_log` and `a_leader_whose_replica_has_applied_nothing_acknowledges_after_another_leaders_batches`. In the script the longest pause of commits is now 0.1 s.

**Cost.** A flag in each answer to a heartbeat.
