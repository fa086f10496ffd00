# Two stalls that simulations met once each

Harm: hang
State: open

**How it showed.** In one of 2,000 simulations of the whole cluster, with a bad network, nearly full and slow disks and removals of nodes, the operator dropped the index and never built it again, so searches did not come back. Separately, the consensus test `three_members_survive` did not finish with seed 890, which is beyond the seeds that it normally runs. Neither lost a commit or gave a wrong answer.

**Cause.** Unknown. In the first, the drop committed, and it is not known whether the product or the simulated operator then waited.

**Fix.** None yet.

**Test.** None. A seed takes another course whenever the code changes, so these must be found again by a sweep.

**Cost.** None.
