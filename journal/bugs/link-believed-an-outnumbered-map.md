# The link gave up healthy indexes on the word of a map that it had rejected

Harm: broken promise
State: fixed

**How it showed.** One node of three came back with a folder from an earlier load, in which it had been alone. A second was restarting, and the third was up. Every index was given up, as one that "the cluster map does not have".

**Cause.** When no replica of a shard reports, the link asks the map's leader. The [only voter](only-voter-forked-the-map.md) of the old map answered. The link's copy rejected that map as outnumbered, but the link still judged its indexes by it.

**Fix.** It disregards an answer that conflicts with its copy.

**Test.** `an_index_is_not_given_up_on_the_word_of_an_outnumbered_only_voter`, among the link's tests.

**Cost.** None.
