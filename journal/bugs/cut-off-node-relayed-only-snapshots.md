# A node that was cut off from the database opened no pin, ended no long search, and made the feed grow

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Requests for a pin timed out there (`pins_at_a_node_cut_from_the_database`). Cleanup overtook every search of several rounds, which started again until its timeout
(`long_search_through_a_relay_never_ends`). With two such nodes, a shard took commits that most of its replicas could not apply, so the feed and their heaps grew (`feed_grows_behind_followers_that_are_cut_off`).

**Cause.** Other nodes relayed its requests for snapshots, and nothing else.

**Fix.** A node relays any call to the database. The lease is sent both ways when it is late, as snapshots are. Once two renewals in a row have been relayed, all other calls go through that node, and only that way, so a pin is not opened twice.

**Test.** `a_node_that_is_cut_off_opens_pins_renews_its_lease_and_follows_the_feed`.

**Cost.** The relaying node carries a second copy of the feed. A pin that is being opened just as the way changes may be opened twice, and the spare one lasts for its `keep_alive`.
