# Each index with a long list of synonyms adds a quarter of a second to every election or restart of the database

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the second pause is at most 3 s longer than the first. Got: about 1 s, and then 8 to 14 s of "this store is taking over". A restart of PostgreSQL with such indexes shows the same.

**Cause,** as read from the code or the manual. `Index::new` compiles all of an index's analysers, even those that only searches use, for one index after another.

**Test.** [`lists_of_synonyms_stop_all_commits_after_each_election`](../../tests/known-issues/nodes/lists_of_synonyms_stop_all_commits_after_each_election.py) has the steps, and is expected to fail.
