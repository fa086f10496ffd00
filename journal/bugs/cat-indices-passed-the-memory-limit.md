# Repeated columns of `_cat/indices` passed the memory limit

Harm: crash
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** With 200 indexes, `h=i,i,…` took a node with `--memory 512` to 1,110 MiB.

**Cause.** The table is built in one step, and a URL has room for 30,000 columns.

**Fix.** `h` and `s` take 32 columns each. There are ten different ones.

**Test.** `the_columns_of_cat_indices_have_a_limit` in `tests/suite/costly_requests.rs`.

**Cost.** That limit.
