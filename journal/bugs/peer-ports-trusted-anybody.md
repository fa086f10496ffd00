# Anybody who could connect to a peer port had full control of the cluster

Harm: security
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A stranger echoed the server's greeting, and was then taken for a member. It read every row (`stranger_reads_rows_at_peer_port`), forged a row under an
acknowledged commit (`stranger_forges_a_row`), dropped an index (`stranger_drops_an_index`), made every node exit at every start (`stranger_stops_every_node_for_good`),
used up a node's files (`stranger_takes_a_nodes_files`) and filled the relay's memory (`stranger_fills_postgres_memory`).

**Cause.** The greeting held only a hash of the cluster's name, and the server sent it first.

**Fix.** A cluster has a secret, in a file that only its owner can read, and no member starts without it. Each side of a connection sends a nonce, and proves the secret by an HMAC of both greetings
before any frame is read. A joining node names no member when it calls its seeds, so a stranger at a seed's address could pass the handshake on and take the connection over.
Such a connection may therefore only ask for the list of members. A member with the wrong secret is named once in the log of each member that calls it, and refusals are logged at most once in ten seconds.

**Test.** `every_channel_needs_the_secret`, `a_handshake_cannot_be_echoed_replayed_or_altered` and `a_caller_that_names_no_callee_is_served_only_what_is_allowed_by_address` in the protocol's `tests/transport.rs`, the tests in `secret.rs`, and `tests/suite/access`.

**Cost.** The peer protocol is version 7. Opening a connection takes one more round trip. Every member needs the secret file. Frames are not encrypted, and were [signed only later](handshake-was-passed-on.md).
