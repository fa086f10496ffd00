# Going back to 0a4003d0 by the manual lost every scoped key

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** The earlier release refused the nodes' migrated folders. With empty ones, every key got 401.

**Cause.** The manual asked only for a backup of the database, and 0a4003d0 [cannot take keys from that](restore-lost-the-scoped-keys.md).

**Fix.** The manual also asks for a copy of each node's folder.

**Test.** None: it is a fault of the manual.

**Cost.** None.
