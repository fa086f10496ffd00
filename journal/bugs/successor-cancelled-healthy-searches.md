# A second connector cancelled its own healthy searches

Harm: refusal
State: fixed
Found by: an independent tester of the connector (a model)

After a takeover, any searching statement of over 2 s in an older transaction was cancelled.

**Cause.** The transaction's age stood for the connector that it was calling.

**Fix.** A search leaves a lock that names the address. Only a transaction that has never called the present one is cancelled.

**Test.** `managed::outages::a_successor_cancels_no_statement_of_a_transaction_that_has_reached_it`.

**Cost.** One more lock for a transaction that searches in SQL.
