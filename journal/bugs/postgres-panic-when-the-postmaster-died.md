# A backend that had just committed panicked when the postmaster was killed

Harm: crash
State: fixed
Found by: the independent checker of the promises

**How it showed.** In one history, a backend logged "PANIC: cannot abort transaction, it was already committed" just after the postmaster had been killed. The server was ending anyway, and no commit or answer was affected.

**Cause.** After its commit record, a backend may wait briefly for the relay, to close tokens or to have the catalogue read. That wait exited at the postmaster's death, and an exit aborts the transaction.

**Fix.** The wait does not exit while PostgreSQL holds interrupts back, as it does during a commit or an abort. The process ends just afterwards.

**Test.** `postgres::relay_start::a_backend_that_has_committed_does_not_panic_if_the_postmaster_dies`.

**Cost.** If the relay is stopped too, such a backend outlives the postmaster by up to those waits' limits.
