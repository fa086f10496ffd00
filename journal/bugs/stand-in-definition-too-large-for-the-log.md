# One CREATE TABLE stopped every commit for good

Harm: hang
State: fixed

**How it showed.** A statement of 1.6 MB had 18 defaults of the form `'[1e999, …]'::jsonb::text`. Its commit never ended, nor did any later one, and the store went on leading.

**Cause.** A constant default is stored as its value, which made the definition 270 MB. A commit is split into log entries only between operations, and no message between stores can carry an entry of over 256 MiB. Rows had a limit for that reason, but definitions had none.

**Fix.** A definition may take 16 MiB, as a row may. An index's name, which was the other part of a definition with no limit, cannot be qualified, as in PostgreSQL.

**Test.** `a_definition_that_would_not_fit_in_a_log_entry_is_refused` and `the_name_of_an_index_cannot_be_made_long_by_qualifying_it`.

**Cost.** Such a `CREATE TABLE` gets 54000.
