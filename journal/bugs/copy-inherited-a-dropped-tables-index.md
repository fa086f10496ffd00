# A copy inherited the index of a table that was dropped while the connector was down

Harm: leak
State: fixed
Found by: an independent tester (a model)

**How it showed.** A dump of `t` was loaded as `archive.t`, and `t` was dropped. The alias then showed the copy's rows.

**Cause.** A restored table was known by its trigger, under any name, and only a running connector noted the copies.

**Fix.** Only a table with the recorded schema and name takes an index over. The record of triggers and copies is gone.

**Test.** `managed::renamed_restores`.

**Cost.** A table that is [restored and renamed in one transaction](restored-and-renamed-table-lost-its-index.md) needs `create_index` again.
