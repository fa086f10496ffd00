# One small node failed a view's searches that other replicas could answer

Harm: other
State: fixed
Found by: an independent tester of the failover fixes (a model)

**How it showed.** One node had 256 MiB and two had 2 GiB. A document gathered 700,000 different words. Every search through the small node got 400, and those through the others were answered.

**Cause.** [An earlier fix](views-document-passed-the-memory-limit.md) made a document's limit depend on the node's memory. The root still took a leaf's refusal as final, which was right only while all replicas agreed.

**Fix.** The refusal counts against that replica alone, and the search fails once every replica of the shard has refused or is down. Health is yellow while some replica has all its documents, and names the nodes that do not.

**Test.** `postgres::views::memory::other_replicas_answer_for_a_document_that_one_node_cannot_hold`.

**Cost.** A search that no replica can answer is tried on each before it fails. If one of them is up but far behind, the search waits for it, and may time out instead.
