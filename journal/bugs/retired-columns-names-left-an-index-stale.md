# A retired column's names left a restored index stale

Harm: needless refusal
State: fixed
Found by: an independent tester of the SQL fixes (a model)

**How it showed.** `price` became `price_old`, a new column took its name, and the index was given a body that mapped the new one. The table was dumped, `price_old` was dropped, and the dump was restored. The index asked for a body.

**Cause.** The definition [keeps each renaming](restored-table-showed-another-column.md) of a mapped column, but only by names. So `price_old` passed for a name that the new `price` had had.

**Fix.** A renaming has its column's place. It casts no doubt on other columns while its own stands there under its last name. A build of a table that has not just been restored forgets those of dropped columns.
To excuse a name that stands where a dropped column was would have been simpler, but after an earlier restore the mapped column can have stood there.

**Test.** `managed::restores::a_retired_columns_names_cast_no_doubt_on_its_successor`.

**Cost.** None. The connector still asks for a body if a dump brings back a dropped column that precedes a mapped one, since its record of the names can also be older than the dump.
