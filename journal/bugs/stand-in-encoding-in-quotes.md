# asyncpg could not connect to the stand-in

Harm: broken promise
State: fixed
Found by: an independent tester of the fixes to SQL

**How it showed.** With its default settings, asyncpg was refused with 0A000: the encoding `'utf-8'` is not supported.

**Cause.** It sends that name with the quotes. PostgreSQL ignores everything in an encoding's name but letters and digits, and the stand-in ignored only hyphens.

**Fix.** The stand-in does as PostgreSQL does.

**Test.** The quoted `client_encoding` in `tests/parity/corpus/blocks.sql`.

**Cost.** None.
