# Another extension's internal trigger was taken for ours

Harm: broken promise
State: fixed

**How it showed.** It was found by reading. A table with such a trigger, and no index, needed the relay to be written, and in another database could not be written at all.

**Cause.** Any internal trigger without a constraint counted as one of ours.

**Fix.** A row of `pg_trigger` must also have our triggers' argument.

**Test.** `postgres::standbys_and_copies::another_extensions_internal_trigger_is_not_taken_for_ours`.

**Cost.** None.
