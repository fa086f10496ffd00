# A row that `pg_surgery` removed stayed in the index

Harm: wrong answer
State: fixed, except with the connector
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** A search found the row, with the extension and with the connector.

**Cause.** It fires no trigger, moves no counter and is not decoded. It logs only a page's image, as hint bits do.

**Fix.** The extension hooks the calls of its two functions, and first makes the table's indexes stale. They are rebuilt when the transaction has ended. A rebuild within the call would not do, since no rollback undoes the surgery.

The connector has only SQL and logical decoding, and the call leaves no trace in either: it needs no transaction id, and releases its lock as it returns. It could notice only by scanning each table again and again, and would still answer wrongly in between. PostgreSQL's own subscribers keep the row too, so that is [a limit](../../docs/limits.md#changes-that-snapdex-cannot-see). The [attempts](../connector-attempts.md#pg_surgery) list the traces that were looked for.

**Test.** `surgery_has_the_indexes_of_its_table_rebuilt_even_after_a_rollback`. For the connector, `a_rebuild_mends_the_index_after_surgery` tests the remedy.

**Cost.** Surgery on an indexed table needs the relay, and costs a rebuild. On any table it waits for `VACUUM` and builds. Each lookup of an added function reads its row in the cache once more.
