# `verify` reached a deposed primary, and advised adopting it

Harm: other
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** After a failover it connected to the old primary, and passed on its advice to run `snapdex adopt`, which would have given up every later commit.

**Cause.** It took the first server that could be written.

**Fix.** While the holder of the epoch serves, the commands pass over every other server. If they have no other address, they name the holder.

**Test.** `postgres::finding_tables::they_pass_over_a_deposed_primary`.

**Cost.** None.
