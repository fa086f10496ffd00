# `dev --postgres` let any local user run commands as the developer

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Another user logged in as the superuser and ran a program (`local_user_runs_commands_as_developer`). The server went on running after its terminal was closed
(`closed_terminal_leaves_postgres_running`). A binary one folder below `/tmp` loaded a library that another user had left there (`dev_loads_a_strangers_extension`).

**Cause.** The database was made with `--auth=trust`. `dev` did not handle SIGHUP, which PostgreSQL takes as an order to reload. Any `../extension/snapdex.so` was preferred to the installed one.

**Fix.** Before the server starts, its superuser is given the password that is derived from the secret, and `pg_hba.conf` asks for SCRAM. That also happens to a database that an older release made.
SIGHUP stops the cluster, unless it was ignored at the start, as under `nohup`. A build beside the binary is loaded only if it belongs to the binary's owner or to the user, and not everybody can write to it.

**Test.** `postgres_and_its_nodes_ask_for_credentials_and_stop_with_the_terminal`, `a_postgres_that_trusted_everybody_or_had_another_secret_gets_the_password` and
`a_build_that_others_could_have_written_is_not_loaded` in `tests/suite/access/machine.rs`.

**Cost.** `psql` and `curl` need the files that `dev` writes for them. The `pg_hba.conf` of an older dev folder is replaced once.
