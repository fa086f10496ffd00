# An `INSERT` with many `DEFAULT`s kept its thread for minutes

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `many_defaults_cannot_be_cancelled`.

**Cause.** The default was parsed and bound for each use, and binding cannot be interrupted.

**Fix.** It is bound once for each statement, and its copies count against the limit on repeated terms (54001).

**Test.** `uses_of_a_large_default_are_counted`.

**Cost.** A statement that repeats over a million terms of defaults is refused.
