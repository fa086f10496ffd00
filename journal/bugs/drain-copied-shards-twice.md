# A drain under writes copied shards more than once

Harm: lost time
State: fixed
Found by: an independent tester (a model)

**How it showed.** Eight moves made ten copies (`a_drain_under_writes_copies_shards_more_than_once`).

**Cause.** A new replica finds the feed trimmed, and copied a peer at random. A leader compacts its log up to its own checkpoint, and a follower's may be 10 s older. The leader could then not continue that copy, and sent its own. The first guess, that the log or the feed was trimmed during the copy, was wrong.

**Fix.** The replica waits up to 2 s to hear of its leader, and copies that. If this fails, the next attempt asks any peer.

**Test.** `a_drain_under_writes_copies_its_shards_once`.

**Cost.** Leaders serve nearly all copies, where they served a third and most of the repeats.
