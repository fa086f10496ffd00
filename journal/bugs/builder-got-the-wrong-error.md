# A builder's search was refused with the wrong error

Harm: broken promise
State: fixed

**How it showed.** In two ways, on both databases:

- A READ COMMITTED statement built an index and searched it, while somebody wrote the table. It got 40001, which is not among a search's errors. On PostgreSQL that took a rule with two actions.
- A REPEATABLE READ builder whose backfill [could not be rewound](builder-could-not-search-its-index.md) got 53000 or 22023 in SQL, but 404 through its token. That said that the index was too new, and hid the limit.

**Cause.** The 40001 was left over from before rewinds. And a token's list of indexes had no place for the reason.

**Fix.** That statement's snapshot is from before the index was ready, so it gets 42P01 like any other such snapshot. A token carries the refusal, so HTTP gives 429 or 400 with the same message as SQL.
`snapdex.scan` also gives 22023 at a snapshot with a row that no index can hold.

**Test.** The scenarios `indexes/searched_by_the_statement_that_builds_it` and `postgres/searching/in_a_rule_that_builds_the_index`, and the tests in `rewinds`.
With this fix, those tests gave their searches 100 s in place of the default 10 s, for slow machines. They inject no fault, and assert answers and errors, not speed.

**Cost.** An index's entry in a snapshot has one more field in the protocol.
