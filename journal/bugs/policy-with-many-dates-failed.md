# A policy with over 1,024 dates failed every search

Harm: refusal
State: fixed
Found by: an independent tester of tables (a model)

**How it showed.** Under `day IN (SELECT …)` with three years of days, each search got 22023 for too many clauses.

**Cause.** Each date became a `range`.

**Fix.** They become one `terms`. A field with a `format` of its own still needs the ranges, because `terms` takes no format, and the manual now says so.

**Test.** `a_policy_may_list_thousands_of_dates` in `tests/suite/postgres/policy_types.rs`.

**Cost.** None.
