# A cached plan of many partitions took three times as long

Harm: other
State: fixed
Found by: an independent tester of the extension (a model)

**How it showed.** A point read of an indexed table with 500 partitions, by a generic plan and with no search, went from 66 to 214 µs. No release had this.

**Cause.** The plan [noted the name](search-in-a-function-followed-a-swap-or-grant.md) of every partition, and each execution put all those notes into two sets. It also put each partition's constraints, one by one, into the new record of its snapshot.

**Fix.** A partition that is read through its table gets no such note, since the query does not name it. A snapshot's first set of notes is built in one step.

**Test.** There is none in the suite, since only the time differs. On a loaded machine the tester's script gave medians of 82 µs before the bug, 178 with it and 122 now. The same table without an index took 25, 29 and 34 in those runs.
