# A stranger could pass a member's handshake on, and read the connection or take it over

Harm: security
State: fixed

**How it showed.** A user of the machine with no credential bound a node's peer port while that node restarted. When PostgreSQL's relay called, the user gave the port back, passed the handshake on to the real node, and then sent a request that dropped an index. The old address of a member that has moved would do as well.

**Cause.** The handshake proved that two members were at the ends of a connection, but nothing tied the later frames to them. A frame had only a checksum.

**Fix.** Each direction of a connection has a key, derived from the secret and both greetings. Each frame is sealed with ChaCha20-Poly1305, from the `ring` crate, with its place in the connection as the nonce. Tying the handshake to the socket's addresses would have been cheaper, but fails through any tunnel or NAT.

A first fix only signed the frames, which still let such a stranger read the rows that it passed on.

**Test.** `a_stranger_who_passes_a_handshake_on_cannot_speak_on_the_connection` and `a_stranger_who_passes_a_connection_on_cannot_read_it`, in the protocol's `tests/transport.rs`.

**Cost.** A new version of the peer protocol. A frame has 12 more bytes, and goes through the cipher at each end, which is slower than the checksum was. A frame that is written at once is copied once more.
