# One update of a row that many documents share took every node past its memory

Harm: crash
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** 1,000 listings had one seller, who was given terms of 1 MB. All three nodes passed three times `--memory 256`, and did so again after each restart (`update_of_a_large_shared_row_exhausts_every_node`).

**Cause.** A batch and a slice of assembly were bounded by rows read, so 1,024 rows could make a gigabyte before any tail was sealed. Also, each new commit got a slice of its own even while the tails were full.

**Fix.** Work is counted in rows and bytes together: each KiB that is read or made counts as a row. A replica whose tails are full begins no assembly until they are sealed. Neither changes which documents are made, so replicas cannot differ by their memory.

**Test.** `postgres::views::memory::a_commit_enlarges_a_row_that_many_documents_share`.

**Cost.** Commits to a view are applied later while a replica's tails are full. The bound is still for each replica, so many shards that each assemble a document of tens of MiB at once can add up.
