# `COPY` needed `EXECUTE` on `snapdex.capture`

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Where new functions are not executable by every role, `INSERT` into an indexed table worked and
`COPY` failed with 42501 (`copy_without_execute`).

**Cause.** The extension's script relied on the default grant for the function that the triggers' conditions call.

**Fix.** The script grants it explicitly. A database that already has the extension needs the same `GRANT` by hand.

**Test.** The scenario `postgres/writes/copy_without_default_privileges`.

**Cost.** None.
