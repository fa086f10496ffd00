# With the connector, partial restores lost definitions

Harm: loss, wrong answer
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A dump that left out one indexed table restored no index at all. An alias passed over a table for half a second after its restore. And of two tables with one alias that were restored side by side, the later lost its index.

**Cause.** A definition was put aside and brought back only by upkeep, and only if that had seen its row of `snapdex.indexes`. One missing table fails the whole `COPY` of those rows. The list of an alias's sharers also lost those that were put aside.

**Fix.** One query now says, at any snapshot, which definitions await a table and which have got it back. It goes by a copy of each request that has no `regclass`. The sharers include those that await their tables.

**Test.** `managed::restores`.

**Cost.** Each probe and token also looks for such definitions.
