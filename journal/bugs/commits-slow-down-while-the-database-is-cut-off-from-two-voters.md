# Commits went on at a twentieth of their rate while the database was cut off from two voters of three

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** 256 clients made 2,200 commits a second, against 45,000 with one voter cut off.

**Cause.** Each confirmation of the epoch gave the voters 50 ms to agree before it went through a node, although too few of them could answer. A node's confirmations for searches did the same.

**Fix.** Neither waits while too many voters are known to be down.

**Test.** `voters_are_not_waited_for_while_too_many_are_down` checks the rule. No test checks the rate.

**Cost.** None.
