# A partner that had been left out made a sound replica delete itself

Harm: broken promise
State: fixed

**How it showed.** A and B promise each other. A is cut off, B is rolled back, and B and C go on by an attestation and take commits. B restarts with its disk intact, and meets A first.
It deleted its replica, which left those commits on C alone. The consensus simulation found it.

**Cause.** A member gives way to a single partner that holds its promise and has another history. That is right for the stores. With a witness a promise may be broken, so the partner may be the one that was left behind.

**Fix.** In a group that has a witness, the partner says that it holds a promise only once it has attested, after that boot of the member greeted it.

**Test.** `a_partner_that_was_left_out_makes_nobody_give_way`, and `a_disk_of_another_history_gives_way_to_a_partner_that_attests` for the other direction. The model now has this way of giving way,
and `nor_is_it_when_a_partner_was_left_out` finds nothing in 18,613,512 states.

**Cost.** With one member down, a replica's disk of another history is replaced only while the database has a leader.
