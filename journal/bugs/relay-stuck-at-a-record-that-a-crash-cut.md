# After a crash, older minor releases of PostgreSQL were said to lack commits

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** On 16.9, a crash cut a WAL record of 7.5 KB short. The relay panicked, and its successor asked for `adopt --accept-loss`, though nothing was lost. It recovered once 9 KB of other WAL had been written.

**Cause.** Those releases' reader asks for the whole rest of a record before it looks at the next page's header, which says that the record was abandoned. We took that for a record that had yet to be flushed, and looked at the header ourselves only for records of over 64 KiB.

**Fix.** We look at it for any record at which PostgreSQL's reader stops.

**Test.** None in the suite, which has only recent minor releases. The tester's script was run on 15.9.
