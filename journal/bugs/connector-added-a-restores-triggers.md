# A restore failed on a trigger that the connector had added

Harm: other
State: fixed
Found by: an independent tester (a model)

**How it showed.** The restore of a table with 400 partitions ended with `trigger "snapdex_truncate" … already exists`.

**Cause.** An index returns with its table's first trigger, and its build then added all the others.

**Fix.** The build of a returned table waits until that has all its triggers, or has got none for 10 s.

**Test.** `managed::copies::a_restore_is_left_to_create_its_dumps_triggers`.

**Cost.** The index of a dump that lacks a trigger returns 10 s later. A restore that stands still for that long between two of these triggers can still fail.
