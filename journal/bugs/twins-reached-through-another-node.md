# A node that knew of two running databases answered from the wrong one, through another node

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to joined nodes, following a developer's suspicion

**How it showed.** [Backups ran at the old addresses](backups-at-old-addresses-took-the-nodes.md) of stores whose moves had not been recorded. Two nodes saw both sets, and said that they used no store. The third could reach only the backups.
All three counted 100 rows of 60.

**Cause.** A node that reaches no store asks another node for its snapshots, and did so even when it had refused the stores itself.

**Fix.** It discards another node's reply while it knows that a store runs twice. The node that reaches only the backups still answers from them, as that page says.

**Test.** `a_node_that_knows_of_twins_does_not_ask_one_that_reaches_only_the_backups` in `tests/suite/addresses.rs`.

**Cost.** None beyond that of the refusal itself.
