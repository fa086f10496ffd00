# One large document failed every search of its shard, under green health

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** A listing gathered 36 MiB of reviews. A count of another listing got 400 (`one_large_document_fails_every_search_of_its_view`).

**Cause.** A replica knew only the key of a document that it could not hold, so it refused every snapshot that saw one.

**Fix.** A search assembles the document's *outline*, without the columns that gather rows. If the query cannot match it whatever those hold, and needs no statistics of them, the outline stands in for the document, and scores are exact. Health is red, and says why. Refusing the commit was not possible, since no writer sees the rows that others are adding.

**Test.** `postgres::views::memory::a_document_that_is_too_large_fails_only_the_searches_that_may_depend_on_it`.

**Cost.** Searches that may match the document are still refused.
