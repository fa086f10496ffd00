# Sorts and buckets' keys go by bytes in a database with a language's collation, which is the usual kind

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: "apple", or a refusal such as a `range` gets. Got: "Banana".

**Cause,** as read from the code or the manual. An index has only the order of bytes, as in OpenSearch, and only a `range` is refused.

**Test.** [`a_sort_goes_by_bytes_in_a_database_with_a_languages_collation`](../../tests/known-issues/search/a_sort_goes_by_bytes_in_a_database_with_a_languages_collation.py) has the steps, and is expected to fail.
