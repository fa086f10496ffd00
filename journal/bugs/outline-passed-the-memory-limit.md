# Every search indexed the outline of a document that was too costly to index

Harm: crash
State: fixed
Found by: an independent tester of the core and the record (a model)

**How it showed.** A view joined two texts of 60 KB with n-grams, which was too much for a node of 256 MiB. Eight counts of another document took the node from 45 MiB to 671.

**Cause.** Each search indexes the [outline](large-document-failed-every-search.md) of such a document, which here was all of it. Outlines were limited by their size, and not by their terms.

**Fix.** Indexing one search's outlines may take 1/16 of the node's memory, and at most 64 MiB. Beyond that the replica refuses the search.

**Test.** `postgres::views::memory::searches_do_not_index_what_was_too_costly_for_the_replica`.

**Cost.** While such a document exists, every search of its shard is refused, unless a larger node has it. Outlines are analysed twice.
