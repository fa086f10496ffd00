# `wait_for_index` repeated an old error

Harm: broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** After a mistyped body and a later `TRUNCATE`, whose rebuild succeeded, it raised the typo's error.

**Cause.** A refusal was reported for as long as no other body was given.

**Fix.** It is forgotten when a build begins after the former definition has had one of its own. The rebuild that follows the refusal of a stale index's body keeps it, or the caller could miss it.

**Test.** `managed::definitions::a_refused_body_is_reported_only_until_the_next_build`.

**Cost.** None.
