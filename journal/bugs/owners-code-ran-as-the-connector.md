# A table's owner had its functions run as the connector's role

Harm: leak
State: fixed
Found by: an independent tester of the connector

The planner folds the constant parts of SQL indexes, statistics and constraints, so planning any query on a table runs its owner's functions. The connector planned two: a build's, and the one for a transaction's own edits.

| option | outcome |
|---|---|
| Refuse tables that have such objects | Not built. Expression indexes are ordinary, and the list of what the planner evaluates grows with each release. |
| `SET ROLE` to the owner | Not built. The owner's function can run `RESET ROLE`. |
| A `SECURITY DEFINER` function that belongs to the owner | Not built. The owner can alter it, and its code can leave settings or deferred triggers in our session. |
| Plan nothing | Chosen. |

A build now reads with `COPY` of each leaf, which has no plan. That is one session where there were up to four, though four tasks still parse the rows. The cost to a large build was not measured.
Own edits are read with the writer's rights, and passed to the function that issues the token. A writer can forge them, for tables that it may write and for its own token only. One without `SELECT` can no longer search its edits.

What remains is DDL. `CREATE TRIGGER` on a partitioned table evaluates its key's expressions. A table with a primary key can have none, and that is now checked again under the lock.
But no lock keeps a schema from being renamed, so the name could come to mean another table between two statements. That was [closed later](connector-ran-ddl-on-a-swapped-name.md).
