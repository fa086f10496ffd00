# A subscription brought a dropped index back

Harm: security
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** A subscriber to `FOR ALL TABLES` dropped its index. At the publisher's next `TRUNCATE` it was built again, with the publisher's mapping.

**Cause.** The publication includes `snapdex.indexes`, and its rows were taken for a dump's.

**Fix.** A replication worker deletes the rows that it has added there, before it commits.

**Test.** `a_subscription_brings_no_definitions`.

**Cost.** A subscriber that wants indexes must create them.
