# A commit of a few costly rows stops all other commits for seconds

Harm: hang
State: partly fixed

**How it showed.** Other commits waited 4 s for one of 500 rows in a table with 1,599 indexes, and as long for 400 rows with an indexed array of 200,000 texts.
They still wait 4 to 6 s for 500 rows with 400 indexed decimals of 2,000 digits, and 0.5 s for 500 rows of 1.5 MB. None failed.

**Cause.** One thread applies commits, and writes one of up to 500 changes in a single step, whatever their size. Each index also read the row from its start, and unpacked its value.

**Fix.** A row is read once for all its indexes, and texts and arrays are hashed as they are stored. The first two commits now delay others by about 0.1 s.
The rest needs a change's bytes and indexes to count, both in deciding whether a commit is large and in the steps in which a large one is written.

**Test.** What remains is shown by `a_commit_of_few_costly_rows_stops_other_commits` in `tests/known-issues`. The part that was fixed changes only the time taken, and has no test of its own.

**Cost.** None.
