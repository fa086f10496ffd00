# A power cut under Patroni rebuilt every index

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** The log called the server a copy.

**Cause.** Patroni recovers in single-user mode, where no relay can check the tables, so the folder was distrusted.

**Fix.** That process notes where its recovery ended, and the next relay makes the usual check.

**Test.** `a_sound_server_that_is_recovered_in_single_user_mode_keeps_its_index`.
