# A deposed primary took commits after `start_over` or `detach`

Harm: loss
State: fixed
Found by: an independent tester of the fixes to failover (a model)

**How it showed.** It acknowledged an insert that no search ever had.

**Cause.** On any server that the map had refused, those commands waived the confirmation for good, and needed no word.

**Fix.** A server that held the epoch and hears of a later holder saves that it has been replaced. It then serves no incarnation until it is adopted or is a standby again. Any other server that is not enrolled needs `only_primary`.

**Test.** `a_promotion_deposes_a_primary_that_lives_on`.

**Cost.** To use a deposed primary as a database of its own, it must first be given another address.
