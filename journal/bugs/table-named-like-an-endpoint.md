# A table called `_pins` or `_nodes` could not be verified

Harm: broken promise
State: fixed

**How it showed.** A review saw that a search of such a table got 405.

**Cause.** The path `/_pins/_search` matches the operators' route.

**Fix.** `verify` percent-encodes underscores, and search.md tells clients to do so for these two names. Tables called `.` and `..` still cannot be named in a URL, and are searched from SQL.

**Test.** `verify_reaches_a_table_that_is_named_like_an_endpoint`.

**Cost.** None.
