# Vectors, `cidr` and `bpchar` in a view's subqueries gave other values than SQL

Harm: wrong answer
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** `ORDER BY` a vector was ignored, a cast from `cidr` to `inet` around a subquery was left out of JSON, and `jsonb_agg(DISTINCT …)` kept values that differed only in their padding.

**Cause.** The nodes imitate those parts of SQL, and the view's reader let through types for which they do it otherwise.

**Fix.** The three forms are refused by name.

**Test.** `every_other_form_is_refused_by_name` has the last two. The first needs pgvector, and only the tester's script shows it.

**Cost.** Such a view needs a cast.
