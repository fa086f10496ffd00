# A view's index missed changes to composite types, casts to `json` and text search objects

Harm: wrong answer
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** After `ALTER TYPE … ADD ATTRIBUTE`, `ALTER TEXT SEARCH CONFIGURATION` or a new cast to `json`, searches differed from `SELECT`, and a deleted row could stay for good. After `ALTER DOMAIN … ADD CHECK`, a row on which the view's cast failed could not be deleted.

**Cause.** The identity had only functions and labels.

**Fix.** It has a checksum of every object that the view depends on, and the constraints of the domains that it casts to. See [the design](../dependencies-of-an-index.md).

**Test.** Those in `tests/suite/postgres/views/dependencies.rs`.

**Cost.** Each of those commands rebuilds the index. A constraint that a row of the view would break is refused.
