# Under the connector, a pin answered differently after a rebuild

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

One search at one pin had 100 hits, and none after a rebuild that made the field a `keyword`.

**Cause.** Any generation answered a snapshot that covered its backfill, whatever its mapping.

**Fix.** A snapshot sees which [definition](../connector-definitions.md) had been accepted, and only a generation with that mapping answers it. The first search in SQL of a READ COMMITTED transaction is exempt, as nothing has been answered at its snapshot.

**Test.** `managed::definitions::a_snapshot_is_answered_only_by_the_mapping_that_it_had`.

**Cost.** A token no longer waits for a build that gives a stale index another mapping. It is refused.
