# Searches with a seller's token each built an overlay of their own

Harm: crash
State: fixed
Found by: an independent tester (a model)

**How it showed.** A seller updated 270,000 rows and went on editing, while twelve clients searched with its token. A node of 256 MiB took about 700.

**Cause.** A search whose state of the replica was older than the cached overlay, by even one change, built a whole overlay of 50 MB, and nothing limited how many did so at once.

**Fix.** A writer has one overlay. An older state first undoes the changes that it lacks, while the overlay still has the parts that they are in. An overlay is not evicted while a search uses it. Retrying with the newest state was the other option, but a seller who never rests could starve that.

**Test.** `a_search_of_an_older_state_takes_the_writers_overlay_back`. The index's model test searches old states at random.
