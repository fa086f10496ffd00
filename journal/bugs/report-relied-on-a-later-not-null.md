# A report's SQL relied on a `NOT NULL` that its snapshot lacked

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** After a column was filled and made `NOT NULL`, one statement of an older report counted no NULLs in SQL, and ten by a search.

**Cause.** PostgreSQL plans with the newest constraints. Only `CHECK` had been thought of. A later unique key has the same effect on a join.

**Fix.** Under REPEATABLE READ, an indexed table is planned without the kinds of constraint that it has got since the snapshot. Under READ COMMITTED only a stable function or the like can be planned so late, and its search is refused.

**Test.** `nor_does_it_rely_on_a_later_not_null_or_unique_key`.

**Cost.** Such a plan can be slower. Planning under REPEATABLE READ reads the catalogues twice for each kind that matters, which since PostgreSQL 17 always includes `NOT NULL`. That was not measured.
