# One seller's searches filled `--change-memory`

Harm: outage
State: fixed
Found by: an independent tester of the connector (a model)

The 138th search after an edit of 5,000 rows was refused, and another session's small commit then cost the index.

**Cause.** The shards kept a copy of each state of the edits until the transaction ended.

**Fix.** A copy can be withdrawn and sent again. That of a finished search in SQL goes at the next, and any goes when its transaction or a commit needs the room. The connector still keeps each state's text, within 512 MiB for all.

**Test.** `managed::change_memory::the_copies_of_a_transactions_edits_give_way_to_its_later_ones_and_to_commits`.

**Cost.** A search whose copy is withdrawn while it runs is refused.
