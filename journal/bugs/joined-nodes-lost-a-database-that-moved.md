# Nodes that had joined through another node never found a database that had moved

Harm: hang
State: fixed

**How it showed.** A cluster had grown from one node to three, with `--join` naming the first node. The only store got a new address, and so did every command that named it. The joined nodes never talked to anybody again, whether they were restarted or not, and commits stopped.

**Cause.** A database that moves takes a new id. A running node had no way to learn the new address, because that passed only between members with one id. A starting node took the old address from another joined node, or waited for a second member with the new id, as did that member.

**Fix.** When another database calls a joined node by name, and one of the node's seeds belongs to that database, the node learns its stores' addresses (`follow_seeds` in `node/map/joining.rs`). The usual rule then decides whether it takes the id. A starting node that meets only a lone member with another id starts with the addresses that it has saved, so that it can be called.

**Test.** `nodes_that_joined_through_a_node_follow_it_when_the_database_moves`.

**Cost.** Once a copy of the database has called a joined node, that node asks its seeds once per second.
