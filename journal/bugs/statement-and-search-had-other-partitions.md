# A statement's SQL and its search had different partitions

Harm: wrong answer
State: fixed
Found by: an independent tester of known and suspected bugs (a model)

**How it showed.** One statement counted 100 rows in SQL and 150 by a search, if `ATTACH PARTITION` committed while it was being planned. `DETACH CONCURRENTLY` did the reverse. With `constraint_exclusion`, SQL at an old snapshot skipped rows that a later `CHECK` forbade.

**Cause.** A plan has the partitions and constraints of the session's caches, and a search has those of the snapshot.

**Fix.** The planner notes in each plan a checksum of each table's partitions, and the tables whose `CHECK` constraints it may rely on. A search or a token compares the notes of the queries that share its snapshot with the catalogues, and is refused with 42P01 if they differ.

Two other ways were considered. Making those commands wait for readers would take away their purpose. Refusing after any invalidation of the table would fail searches beside every `ANALYZE`, and miss a commit that is visible before it has sent its invalidations.

For constraints, [planning without them](report-relied-on-a-later-not-null.md) has since replaced most refusals.

**Test.** `a_search_is_refused_if_its_statement_was_planned_with_other_partitions` and `a_search_is_refused_if_its_statement_relies_on_a_constraint_that_its_snapshot_lacks`.

**Cost.** Planning a query of any partitioned table sorts its partitions' OIDs. A search whose statement also reads that table lists them again. Neither was measured.
