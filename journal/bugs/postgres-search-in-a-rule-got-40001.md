# A search in a rule got 40001, which is not among a search's errors

Harm: broken promise
State: fixed
Found by: a review of the promises

**How it showed.** A rule's action searched after an earlier action had changed a row that a concurrent transaction had just changed. The search failed with 40001.

**Cause.** PostgreSQL shows that action the row twice, which [the index cannot do](../postgres-identity.md#the-other-decisions). The refusal had the code of a conflict between transactions.

**Fix.** It is 57014, as for any search that cannot be answered exactly now and can be tried again.

**Test.** The scenario `postgres/searching/in_a_rule_after_a_concurrent_update`.

**Cost.** A client that repeats a transaction only after 40001 no longer repeats this one.
