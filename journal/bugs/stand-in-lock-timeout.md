# The `snapdex.*` functions ignored `lock_timeout` on the stand-in

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `lock_timeout_is_ignored_by_snapdex_functions`.

**Cause.** Each caller had to apply the timeout itself.

**Fix.** The transaction keeps the timeout, and applies it to every wait for a lock.

**Test.** `the_functions_honour_lock_timeout`.

**Cost.** None.
