# The connector refused searches in Moldova's time zone

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** Every search with `Europe/Chisinau` got 503. The release 0a4003d0 answers it.

**Cause.** The server's yearly rule was sought among those of the built-in zones, and our edition no longer has that one.

**Fix.** The rule is derived from the server's last two changes of offset, and checked against twenty years of them.

**Test.** `a_rule_that_no_built_in_zone_has_is_found`.

**Cost.** None.
