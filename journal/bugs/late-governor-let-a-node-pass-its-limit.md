# A node passed its memory limit on an overloaded machine

Harm: crash, if the limit is enforced
State: the likely cause is fixed
Found by: `a_node_stays_within_its_memory_while_clients_ask_for_gigabytes` in `tests/suite/memory.rs`

**How it showed.** With about 280 runnable threads on 32 cores, of which the host took a quarter, a node of 320 MiB reached 387. It once reached 333, and usually takes 283 to 303.

**Likely cause.** The governor gives free pages back and resizes the budgets every 10 ms, and its headroom allows for that much. If its thread is starved, or is slow to give pages back, searches go on allocating under limits that no longer fit.

**Fix.** The requests' limits expire 15 ms after the process could have reached the alarm. A request that grows then waits for the next measurement, for at most 100 ms at each step, since it may hold a lock that the governor needs. Writes do not wait.

**Test.** `a_request_waits_for_an_expired_limit_but_not_for_ever` has the rule. No test starves the governor.
