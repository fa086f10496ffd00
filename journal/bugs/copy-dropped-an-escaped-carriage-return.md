# The stand-in's COPY dropped an escaped carriage return at the end of a line

Harm: wrong answer
State: fixed
Found by: an independent tester of [another fix to COPY](copy-took-a-file-of-carriage-returns-for-one-line.md)

**How it showed.** A text line that ended in a backslash, a carriage return and a line feed stored the backslash. PostgreSQL stores the carriage return.

**Cause.** A last carriage return was always taken for part of the line's ending.

**Fix.** It is kept if an odd number of backslashes come before it.

**Test.** Two lines of `tests/parity/corpus/copy.sql`.

**Cost.** None.
