# Evaluating a view in PostgreSQL

The nodes join a view's tables, but only PostgreSQL can evaluate its expressions. The question was when, and as whom.

**Each expression is evaluated on the one row that is being written.** Its tree travels with the generation's capture, so a writer never opens or locks the view.
The trees are compiled once for each transaction. For a one-row update, the backend's CPU was, in three runs on a busy machine:

| table | µs |
|---|---|
| without an index | 23, 45, 30 |
| with its own index | 196, 180, 197 |
| in a view, with a condition and a `jsonb_build_object` of three members | 239, 249, 253 |

A cache that outlives the transaction could save at most those 55 µs, and would need invalidating. It was not built.

**Expressions run as the table's owner.** The first version checked that the view's owner owns the tables only after it had read the view. But reading evaluates defaults and the row of NULLs of a left join,
so any role could have run a function as any table's owner. The check now comes first.

**A function is known by a checksum,** and not by the `xmin` of its row as a trigger is. A `GRANT`, or a migration that replaces a function by itself, would otherwise cost a rebuild.

**A wrong guess: two rows for a unique key give two documents.** A REPEATABLE READ writer can see both its own row and one that has been deleted since its snapshot. The eighth seed of the comparison with SQL found documents that the view lacked:
PostgreSQL's planner trusts the unique index and may stop at the first match. No answer equals every plan's, so that search is refused.

**An array cannot be ordered by a collation.** The nodes have none, and PostgreSQL does not trust the C library's sort keys. Ordering by bytes instead would make `_source` differ from the view, so the view must say `COLLATE "C"`.
