# A stranger could pass a member's handshake on, and take the connection over

Harm: security
State: partly fixed

**How it showed.** A user of the machine with no credential bound a node's peer port while that node restarted. When PostgreSQL's relay called, the user gave the port back, passed the handshake on to the real node, and then sent a request that dropped an index. The old address of a member that has moved would do as well.

**Cause.** The handshake proved that two members were at the ends of a connection, but nothing tied the later frames to them. A frame had only a checksum.

**Fix.** Each direction of a connection has a key, derived from the secret and both greetings. In place of its checksum, a frame has an HMAC-SHA-256 of its content and its place in the connection. Tying the handshake to the socket's addresses would have been cheaper, but fails through any tunnel or NAT.

Such a stranger can still read what passes, as somebody on the network can. Only encryption would stop that.

**Test.** `a_stranger_who_passes_a_handshake_on_cannot_speak_on_the_connection` in the protocol's `tests/transport.rs`. What remains is shown by `a_stranger_reads_a_connection_that_it_relays` in `tests/known-issues`.

**Cost.** A new version of the peer protocol. A frame has 12 more bytes, and is hashed with SHA-256 at each end, which is several times slower than the checksum was. A frame that is written at once is copied once more.
