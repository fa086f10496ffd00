# A lone store whose log is cut loses commits silently

Harm: loss
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Ten acknowledged commits were gone, under green health.

**Cause.** A log that lacks its last two seconds looks like one that a crash has cut short.

**Fix.** None yet. It can be fixed: a store without peers could record how far its log reaches, in a second file, before each acknowledgement. That costs another fsync, and has not been tried.

**Test.** `a_lone_store_whose_log_is_cut_loses_commits_silently` in `tests/known-issues` is expected to fail.
