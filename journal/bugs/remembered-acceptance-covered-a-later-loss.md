# A store that remembered `snapdex accept-loss` applied it to a later loss

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** A store was told to accept a loss while it had no leader, and then followed another store. A node later showed a new loss, and commits were refused. As soon as the first store led, they were taken again, and the report was gone.

**Cause.** A store kept the acceptance in memory until one had been logged in the term in which it next had a leader, or in a later one. If the others had logged theirs earlier, or had none, it logged its own whenever it came to lead.

**Fix.** An acceptance is spent once any leader has begun an incarnation in such a term. A leader that holds one logs it in the same entry as its incarnation, so that a change of leader cannot come between the two.

**Test.** `an_acceptance_that_a_follower_remembers_covers_no_later_loss` in the store crate's `tests/stores/replication.rs`.

**Cost.** If the next leader did not get the command, the loss is still reported, and the command must be repeated. A leader that holds an acceptance takes one more round of heartbeats to begin.
