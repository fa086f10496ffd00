# The promise checker ended a commit's wait for a standby after a guessed time

Harm: test fault
State: fixed

**How it showed.** With very slow disks, a run on PostgreSQL had none of the 20 searches that must pass over such a commit.

**Cause.** The wait ended after at most 500 ms, and another commit had to be sent and seen within it.

**Fix.** Until the run has its 20 searches, a wait goes on until a search has shown a later commit, or for at most five more seconds. Such runs also lacked [answers across a cleanup](test-runs-left-things-to-chance.md).

**Test.** The tests in `tests/promises/postgres.rs`.

**Cost.** None.
