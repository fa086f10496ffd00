# A replica of another history held up a majority that could attest

Harm: hang
State: fixed

**How it showed.** B is rolled back and elects C while A is silent, and all three restart before C has committed anything. A and C conflict, and B agrees with both, so neither is outvoted.
Nobody was elected until replicas had given way in turn, which takes 5 s or more for each, goes by their ids, and waits for as long as any member is down.

**Cause.** The model lets a member leave out a peer of another history. In the code that peer's greetings kept it from counting as silent, although it would never report.

**Fix.** In a group that has a witness, such greetings are not counted.

**Test.** `a_majority_goes_on_beside_a_member_of_another_history`. The random faults of groups with a witness now lose disks, which they did not: a member helps one side of a partition to commit,
is rolled back, and meets the other side. The checker then requires that nothing which the witness relied on is lost, and that no log which is known to be of the present history gives way.

**Cost.** None.
