# The connector answered from the old primary of a standby that had left no trace

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

**How it showed.** A standby that was not among the connector's hosts was promoted, and a row was deleted there. A search without a token still found the row. Meanwhile any standby that the connector did know of stopped all such searches by dying.

**Cause.** Only readers were checked, and the old primary need show no sign of a promotion.

**Fix.** A promoted server [takes no indexed write](../connector-timeline-fence.md) until a connector has accepted its timeline.

**Test.** `a_promoted_standby_that_the_connector_cannot_see_takes_no_indexed_write` and `a_standby_that_is_dead_or_replaced_stops_no_search` in `tests/suite/managed/standbys.rs`.
