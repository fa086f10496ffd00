# Restarting a standby before its promotion rebuilt every index

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** With the primary down, a clean restart lost the feed.

**Cause.** The restartpoint removed WAL that the standby's checkpoint of the feed needed.

**Fix.** It saves a checkpoint at each of PostgreSQL's own, whose place and checksum stand for the nonce. A slot would also have done, but could fill the disk while no worker runs.

**Test.** `a_restart_while_the_primary_is_down_costs_no_rebuild`.
