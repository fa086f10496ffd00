# A standby's search waited for a dead primary once for each time zone

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** With twelve zones, it timed out.

**Cause.** The node asked the primary for each zone's latest rules in turn, and waited a second for each.

**Fix.** It asks for all of them at once.

**Test.** `time_zones::a_standby_searches_in_a_zone_without_its_primary`.

**Cost.** None.
