# A commit of a few costly rows stopped all other commits for seconds

Harm: hang
State: fixed

**How it showed.** Other commits waited 4 s for one of 500 rows in a table with 1,599 indexes, and as long for 400 rows with an indexed array of 200,000 texts.
They also waited 4 to 6 s for 500 rows with 400 indexed decimals of 2,000 digits, and 0.5 s for 500 rows of 1.5 MB. None failed.

**Cause.** One thread applies commits, and wrote one of up to 500 changes in a single step, whatever their size. Each index also read the row from its start, and unpacked its value.

**Fix.** A row is read once for all its indexes, and texts and arrays are hashed as they are stored. The first two commits now delay others by about 0.1 s.
For the rest, a change counts once more for every 4 KiB and for every four indexes. That decides whether a commit is large, how many positions it leaves for others, and how many rows are written in a step.
The leader logs the first two, as before, and no snapshot can observe the third. So the stores still agree, and old logs give the same positions.

**Test.** `a_few_costly_rows_make_a_large_commit_that_is_written_a_row_at_a_time`. Reading a row only once changes only the time taken, and has no test of its own.

**Cost.** More commits are large: those of over 2 MB, and those of fewer than 500 changes to tables with four or more indexes. They take one more entry in the log, and may wait for other large commits. One row is still written in one step.
