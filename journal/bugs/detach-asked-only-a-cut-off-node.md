# `snapdex detach` always failed while the first node was cut off from the database

Harm: hang
State: fixed
Found by: an independent tester of the failover fixes (a model)

**How it showed.** The map was down, and the first node served HTTP but could not reach PostgreSQL. Each `detach` said "no database answers", though the second node reached it.

**Cause.** The command must not be repeated, so it went to the first node that gave a status, and to no other.

**Fix.** It goes on to the next node if one says that it has not reached the server, and so has sent nothing. A server's silence after the request is now another error, a 503, which ends the command.

**Test.** `a_node_that_cannot_reach_the_server_leaves_detaching_it_to_another`.

**Cost.** A wrong address is refused only after each node has tried it.
