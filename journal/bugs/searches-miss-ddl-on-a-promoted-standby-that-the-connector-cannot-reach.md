# With a connector whose role may not create an event trigger, searches miss DDL on a promoted standby that it cannot reach

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** With a connector whose role may not create an event trigger, searches miss DDL on a promoted standby that it cannot reach.

**Cause,** as read from the code or the manual. The fence is a trigger on writes, and the other hosts are asked only while a transaction is prepared.

**Test.** [`searches_miss_ddl_on_a_promoted_standby_that_the_connector_cannot_reach`](../../tests/known-issues/connector/searches_miss_ddl_on_a_promoted_standby_that_the_connector_cannot_reach.py) has the steps, and is expected to fail.
