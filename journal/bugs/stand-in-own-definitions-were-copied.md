# A transaction's own DDL was copied and replayed at every use

Harm: crash
State: fixed

**How it showed.** In three ways, each inside a transaction that had created or altered a table.

- A statement of 18 kB that named the table 1,000 times took the leader past 2.5 GiB, with `--session-memory 512`. So did 10,000 portals on a table with 4,000 indexes.
- Creating 2,000 tables took 40 s, and one more `CREATE INDEX` with no name took 11 s, which no timeout could end.
- Concurrent transactions could each add 4,096 tables. That was known from the code.

**Cause.** Each lookup of a table went through all the transaction's DDL, and made a new copy of the definition, which nothing charged. Each candidate for an index's name looked up every table. The limit on tables was checked only against what one transaction could see.

**Fix.** Copies share their schema, a statement opens each table once, and what is still copied is charged. A transaction indexes its DDL by table. The limit on tables is checked again at the commit.

**Test.** `looking_up_a_new_table_does_not_copy_its_definition`, `a_table_that_a_statement_names_many_times_is_opened_once`, `the_definitions_that_portals_copy_from_an_altered_table_are_charged` and `concurrent_transactions_cannot_together_create_too_many_tables`. No test counts the time of a lookup.

**Cost.** A commit can get 54000. Near the limit that can happen needlessly, since another commit's tables count twice for a moment after they appear.
