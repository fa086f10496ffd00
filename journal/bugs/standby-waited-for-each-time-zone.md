# A standby's search waited for a dead primary once for each time zone

Harm: other
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** With twelve zones, it timed out.

**Cause.** The node asked the primary for each zone's latest rules in turn, and waited a second for each.

**Fix.** Once one such refresh has timed out, the searches that are under way keep their known rules without asking.

The first fix asked for all the zones at once. The connector reads one at a time, so another tester (a model) showed that a search with 552 zones then made another client's, with one, time out. A search asks for one at a time again.

**Test.** `time_zones::a_standby_searches_in_a_zone_without_its_primary` and `a_search_does_not_queue_behind_all_the_zones_of_another`.

**Cost.** A round trip for each zone that is not cached, in turn. After one slow refresh, that search's other zones keep their rules for another minute too. With the connector, a search that names several hundred uncached zones can itself time out, and must be sent again.
