# The connector took a WAL archiver for a standby

Harm: outage
State: fixed
Found by: an independent tester of operations (a model)

With `pg_receivewal --slot`, every search without a token was refused.

**Cause.** Every physical slot counted.

**Fix.** A slot does not count before its first use, while `pg_receivewal` has it, or while it is idle after that.

**Test.** `managed::standbys::a_wal_archiver_is_no_standby`.

**Cost.** An archiver under another application name still counts.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
