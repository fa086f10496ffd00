# A view that called `split_part` on a `citext` was stale after the upgrade

Harm: other
State: fixed
Found by: an independent tester of the fixes to views (a model)

**How it showed.** The index could not be rebuilt, and the advice was to rewrite a function of the extension `citext`.

**Cause.** Its bodies are strings before PostgreSQL 18, and the new rule refused all such bodies.

**Fix.** `citext`'s functions are taken, since they name nothing outside `pg_catalog`.

**Test.** `the_functions_of_citext_can_be_used` in `tests/suite/postgres/views/dependencies.rs`.
