# Under the connector, one statement had two names for a renamed label

Harm: wrong answer
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A READ COMMITTED transaction ran a prepared statement after another had renamed a label. Its SQL printed the old name, and its search the new one.

**Cause.** The search follows the statement's snapshot. PostgreSQL prints labels from a cache that it refreshes only at a new lock or transaction.

**Fix.** A function in SQL cannot tell what that cache held before it was called. So the connector records in `snapdex.cached` when it first saw each renaming, and refuses the searches of a transaction that began earlier. A label that is added, read and renamed between two of its looks passes for a new one. The search then still has the snapshot's name.

A label that is renamed after the search, and before the statement ends, can still be printed by its new name. Checking again as the search returns would only narrow that. [Nothing of ours runs later](connectors-search-had-a-partition-that-sql-lacked.md). In the [attempts](../connector-attempts.md#ddl-after-a-statements-search) to lock `RENAME VALUE` out, each lock that did so needed a superuser, or was a write that made other searches wait.

**Test.** `managed::open_transactions::a_reader_that_may_print_a_former_label_cannot_search`. `plain_reads::a_label_is_renamed_after_the_connectors_search` shows that two plain reads differ in the same way, so what remains is PostgreSQL's own behaviour.

**Cost.** Such a transaction must begin again, even if its cache is fresh. That includes one that began up to half a second after the renaming. Each token looks up every mapped label once more.
