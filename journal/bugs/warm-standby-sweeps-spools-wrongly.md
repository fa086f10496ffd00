# With `hot_standby = off`, prepared transactions' files were kept, or deleted too soon

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** All 50 files stayed. Beyond 2^31 ids, those of open transactions were deleted.

**Cause.** The sweep used PostgreSQL's oldest running id, which only a hot standby tracks.

**Fix.** Any other takes it from the running-transactions records of the WAL.

**Test.** `without_hot_standby_it_keeps_the_files_of_just_the_open_prepared_transactions`.
