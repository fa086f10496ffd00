# `integer` to `bigint`, or a key with other columns, was refused

Harm: broken promise
State: fixed

**Found by** an independent tester of tables (a model).

**How it showed.** Both got 0A000, although the manual says that a rewrite or a new key rebuilds the index.

**Cause.** The stored mapping still said `integer`, and a new key was followed only if the definition stayed the same.

**Fix.** A field widens with its column. A command that leaves the body fitting the table rebuilds the index.

**Test.** `an_index_follows_a_wider_type_and_another_key`.

**Cost.** None.
