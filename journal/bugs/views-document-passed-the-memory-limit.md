# One document of a view took a node past its memory

Harm: crash
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** A listing gathered two million different words, and a node of 256 MiB took about 400.

**Cause.** Only the link checked what a row costs to index, and it sees a view's rows one at a time.

**Fix.** A replica checks each large document against its own node's memory, and treats one that fails as [too large](large-document-failed-every-search.md). Replicas on unequal nodes can therefore differ, but only in what they refuse: each records which documents it lacks, and a copy takes that record along.

**Test.** `a_document_whose_terms_would_not_fit_the_node_is_too_large_until_it_shrinks` in `postgres::views::memory`.

**Cost.** A document that could pass the limit is analysed twice. One that was left out returns only when it changes or is rebuilt.
