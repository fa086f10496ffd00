# `snapdex store --postgres` deleted and took over files in a folder that was not its own

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `postgres_store_takes_any_folder`, a wrong `--dir` lost its folders `extension` and `data.new`.

**Cause.** The command refused only the folder of a node or of a stand-in store.

**Fix.** It refuses any folder that is not empty, unless its own `store.conf` is there. That file is now the first that it writes.

**Test.** `bad_input::folders::postgres_refuses_a_folder_that_is_not_its_own`.

**Cost.** None.
