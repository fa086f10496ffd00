# A lone store whose log was cut lost commits silently

Harm: loss
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Ten acknowledged commits were gone, under green health (`a_lone_store_whose_log_is_cut_loses_commits_silently`).

**Cause.** A log that lacks its last two seconds looked like one that a crash has cut short. Its seals go with its end, and the file `reach` is written only that often.

**Fix.** A store overwrites the file `acknowledged` with each batch's number, after the batch's fsync and before it acknowledges it (`log_store/acknowledged.rs`). A log that ends before that number is damaged, and is left as it was found.
So a lone store refuses to start, as for any other damage. Stores with peers write the file too, since all their logs could be cut alike, but do not sync it.

Asking the nodes instead would have made every commit depend on one. A folder that goes back whole, with that file, still cannot be told from a restart.

**Test.** `damage::a_lone_store_notices_that_its_last_commit_is_cut_from_its_log` and `three_stores_notice_that_the_last_commit_is_cut_from_all_their_logs`.

**Cost.** A lone store has two fsyncs per batch instead of one. Other stores have one more write of 12 bytes. A lone store whose disk drops synced writes in a power cut may now refuse to start, where it went on without them.
