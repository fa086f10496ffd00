# A procedure that rolled back crashed PostgreSQL

Harm: crash
State: fixed
Found by: an independent tester who followed the others' leads (a model)

**How it showed.** `CALL p($1)` with a bound parameter ended every session with SIGSEGV, if `p` ran `ROLLBACK` and then another statement. Any role could do it, with no index.

**Cause.** After a utility command had run, the hook looked at its statement again, to see whether it was a `CREATE DATABASE`. The rollback had freed that statement with its plan.

**Fix.** The hook copies all that it needs before the command runs.

The hooks and the code that reads catalogues, rows and expression trees were then read for the same mistake. One more place had it, though no crash was shown: a view's query was read in the relation cache while its constants were evaluated, and a function that added a rule to the view would have freed it. The query is now copied.

**Test.** `a_procedure_with_a_bound_parameter_may_roll_back`.

PostgreSQL 15 was also built once with `CLOBBER_FREED_MEMORY`, `RELCACHE_FORCE_RELEASE` and `CATCACHE_FORCE_RELEASE`. Its 221 regression tests and nine of PL/pgSQL's, with those of procedures and transactions,
passed both with the library loaded and without it. They use only the simple protocol. On that build 51 of our tests of views, plans, redefinitions and policies passed, and one could not run for lack of ICU.

Eight of those files, on procedures, transactions and cached plans, were later sent by the extended protocol to ordinary builds of 15 and 18, as unnamed and as named statements, with `MALLOC_PERTURB_` set.
About 1,030 statements on each gave the same rows, notices and errors with the library loaded and without it.

**Cost.** Each search of a view copies the view's query a few times. That was not measured.
