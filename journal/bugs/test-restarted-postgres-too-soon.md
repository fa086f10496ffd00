# A test could restart PostgreSQL before its shared memory was free

Harm: test fault
State: fixed

**How it showed.** Once in some 60 runs of a test that kills and restarts PostgreSQL, on a very busy machine, the new postmaster exited with "pre-existing shared memory block is still in use".

**Cause.** The tests waited until every process had closed the folder's lock. A process's memory can outlive its files, if another process is reading about it in `/proc`, as the tests themselves do all the time.
That this is what happened was inferred, and not observed.

**Fix.** `Process::wait_until_gone` also waits until the segment has no attachments, which is the condition that PostgreSQL checks.

**Test.** Every test that restarts PostgreSQL.

**Cost.** None.
