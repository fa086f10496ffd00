# A store that crashed while it set its files aside restarted for ever

Harm: hang
State: fixed

**How it showed.** In the simulation, a store with files of another history crashed just after it had moved its log to `abandoned/next/`. From then on it said "Directory not empty" at every start.

**Cause.** The next start found a `log/` in both places, and a rename cannot replace a folder that has files in it.

**Fix.** A name that is taken gets the extension `again`, so both are kept.

**Test.** `a_log_that_is_there_again_after_a_crash_is_set_aside_too`, and seed 13 of `a_restore_loses_only_what_its_backup_lacks`.

**Cost.** None.
