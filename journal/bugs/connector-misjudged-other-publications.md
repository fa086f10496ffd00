# The connector missed a partitioned table's column list, and waited for unrelated tables

Harm: hang
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A table's updates failed for good once another publication had a column list for its partitioned root. And on PostgreSQL 18, beside a generated column, a lock on any published table made the connector begin again, which ended every token.

**Cause.** The check for publications that rule out `REPLICA IDENTITY FULL` looked only at each leaf's own list. It also read `pg_publication_tables`, which locks tables.

**Fix.** It reads the catalogues themselves, for the leaf and its ancestors.

**Test.** `managed::unreported_changes::the_index_gives_way_to_a_column_list_of_its_partitioned_table` and `a_generated_column_makes_no_build_wait_for_another_publications_table`.

**Cost.** None.
