# SQL connections used up a store's files, and it took its disk to have failed

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `sql_connections_use_up_the_files` and `sessions_use_up_a_stores_files`.

**Cause.** The limit on connections was a constant.

**Fix.** Connections may take half of the limit on open files. An eighth of them are never sessions, so that further clients get 53300.

**Test.** `sessions_are_refused_before_they_use_up_the_files`.

**Cost.** A store with a hard limit under 9,364 files takes fewer than 4,096 sessions.
