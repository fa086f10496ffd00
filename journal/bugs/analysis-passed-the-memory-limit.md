# N-grams, or one large row, took a node past its memory

Harm: crash
State: partly fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** Under 1 MB of titles with n-grams took a node of 256 MiB to 1,464 MiB, and the load failed with 57014 (`a_bulk_load_of_ngrams_takes_a_node_past_its_memory_limit`). One row of two million different words took it to 390 MiB (`one_large_row_takes_a_node_past_its_memory_limit`).

**Cause.** An entry was bounded by its encoded size, and indexed in one step. A new term takes about 200 bytes in a tail. Merges were bounded by versions, but also hold something for each term.

**Fix.** An entry is applied in steps, each of which reserves from [the tails' share](../replicas-share-memory.md). Batches are smaller for analysers that multiply text, and merges count terms. One row cannot be divided, so the link refuses a row that would take half of the smallest node's memory. It analyses only rows that could.

**Test.** `node_budget::analysis`, and `an_entry_that_overfills_the_tails_is_applied_in_steps_across_a_restart` in `engine/index`.

**Cost.** Such a row gets 53000, in a write or in a build. A view's document has [the same limit](views-document-passed-the-memory-limit.md).
