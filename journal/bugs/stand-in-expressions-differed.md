# Seventeen expressions on the stand-in silently gave other values than PostgreSQL

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `expressions_differ_silently_from_postgres`, such as `CET` in summer and `ORDER BY (1)`. A comparison of more statements found others: numbers in `jsonb`, a subscript of a scalar `jsonb`, NULL in a JSON path, `real` with `IN`, `ORDER BY -(-1)`, very long intervals, and `GROUP BY` taking `x + 1.00` for `x + 1.0`.

**Cause.** Each was a rule of PostgreSQL that the binder or a parser of values did not have.

**Fix.** Abbreviations of zones, `extract` from a date, brackets in `ORDER BY` and `GROUP BY`, the type of `nullif`, fractions in intervals and spaces in arrays now follow PostgreSQL. The others are refused with 0A000, and docs/sql.md lists them. [A later comparison](stand-in-edges-differed.md) closed the rest.

**Test.** New lines in `times.sql` and `values.sql` of the parity corpus, and `expressions_that_would_differ_are_refused`.

**Cost.** The refused forms, including `'now'`, no longer run, even in the default of a table that already exists.
