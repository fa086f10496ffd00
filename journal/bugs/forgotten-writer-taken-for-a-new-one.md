# After a restore, a transaction's search returned a forgotten transaction's row

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** SQL had the row `mine`, and `snapdex.search` returned `forgotten` (`restored_database_sees_forgotten_writes`).

**Cause.** The restored database used an incarnation's number again, and so its writers' ids and its streams' serials. The stream's first batch noticed that, but only a commit waited for it.

**Fix.** An incarnation includes its nonce, and so does the name of every writer and stream.

**Test.** `a_transaction_does_not_find_the_rows_of_a_forgotten_one` in `tests/suite/restores.rs`, `a_forgotten_writer_is_not_taken_for_one_with_the_same_numbers` in `crates/engine/index/tests/histories.rs`, and the guard `StreamsHaveNonces` of the model.

**Cost.** Format and protocol. Each version, side record and commit is about 9 bytes longer on the wire and in the logs.
