# A disk from another history could rejoin through a partner that was behind

Harm: lost commit
State: fixed

**How it showed.** In the simulation of a Raft group. After a restore, A and C commit while B is cut off. A dies, and B and C give each other pairing promises before B has caught up. C then comes back with a disk of the abandoned history. It rejoins on B's word alone, is elected for its higher term, and replaces the acknowledged entries. Only one disk had been lost.

**Cause.** A restarted member was compared with its partner's log, which ended before the fork and so agreed with both histories. The promise had only the term and index of the giver's last entry, and those were compared across histories.

**Fix.** A promise comes with its giver's history. The partner shows that to a later boot of the giver, which gives way if it conflicts.

**Test.** `a_partner_from_before_the_fork_lets_no_abandoned_disk_rejoin`, and the safeguard `PromisedHistory` in the model of the rejoin rule.

**Cost.** While a member is down, the other two send each other their lineages with each heartbeat. The messages `Hello` and `Promise` have changed.
