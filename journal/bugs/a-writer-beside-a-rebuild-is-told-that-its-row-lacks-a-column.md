# With the connector, a writer that searches beside a rebuild which adds a field gets 22023, which forbids a retry

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: an answer, or 42P01, after which a client begins again. Got: 22023, or 400 with a token: "an index cannot hold a row that lacks one of its columns".

**Cause,** as read from the code or the manual. Its rows have the old definition's columns, and their refusal overwrites that of its snapshot.

**Test.** [`a_writer_beside_a_rebuild_is_told_that_its_row_lacks_a_column`](../../tests/known-issues/connector/a_writer_beside_a_rebuild_is_told_that_its_row_lacks_a_column.py) has the steps, and is expected to fail.
