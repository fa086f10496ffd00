# An index that committed with the extension could be stale at once

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After `BEGIN; CREATE EXTENSION snapdex; SELECT snapdex.create_index(…); COMMIT`, the first search was sometimes refused as stale (`first_build_in_a_migration`, on a busy machine).

**Cause.** PostgreSQL makes a commit visible before it sends its invalidations. In between, the relay saw that the builder had ended, while its cache still said that there was no `snapdex.indexes`. So it dropped the generation.

**Fix.** If the extension exists and the table seems not to, the relay empties its caches and looks again.

**Test.** The scenario `postgres/building/with_the_extension`.

**Cost.** None.
