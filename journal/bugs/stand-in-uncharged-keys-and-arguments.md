# Keys, arguments and cancelled sorts took memory that nothing had charged

Harm: crash
State: fixed

**How it showed.** With `--session-memory 512`, one client took the leader past 2.5 GiB with sessions that waited for a lock, in `UPDATE … WHERE id = '0' OR id = repeat('a', 50000000) OR …` or in `snapdex.create_index('t', repeat(' ', 60000000))`.
Rows with text keys of 1 MB took four times what `--max-changes` counted. The formats of a session's portals took 25 MiB. A cancelled sort went on, and no longer counted.

**Cause.** Only a query's access path was charged, and not that of a write or a `FOR UPDATE`. A text key is copied into the write set and twice into the locks, and a scan in key order copied 128 at a time. A sort's charge stayed with its statement while its rows were on another thread.

**Fix.** Each of these is charged. A scan copies about 1 MiB of keys at a time. A sort takes its charge along, and stops when nobody waits for it.

**Test.** `the_keys_and_arguments_of_a_statement_that_waits_are_charged`, `the_formats_of_portals_are_charged`, `the_size_of_a_transaction_includes_every_copy_of_its_keys`, `a_chunk_has_few_long_keys` and `a_sort_that_nobody_waits_for_stays_charged_and_stops`.

**Cost.** A change to a table with text keys counts two or three times its key's length more against `--max-changes`.
