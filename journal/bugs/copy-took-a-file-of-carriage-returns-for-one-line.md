# The stand-in's COPY took a file whose lines end in carriage returns for one line

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the extension

**How it showed.** With `HEADER`, such a file loaded no rows, and the statement succeeded. With one column, the whole file became one row. PostgreSQL loads every line.

**Cause.** Only a line feed ended a line, and a carriage return before the end was taken for data.

**Fix.** One that is neither quoted nor escaped is refused: with 0A000 in the first line, and with 22P04 in a later one, as PostgreSQL does.

**Test.** `a_copy_whose_lines_end_in_carriage_returns_is_refused` in the SQL crate's tests, and three lines of `tests/parity/corpus/copy.sql`.

**Cost.** One more pass over each line, which was not measured.
