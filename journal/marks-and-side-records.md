# What a commit names, what a side record names, and where aborts go

Three small choices in the link's protocol. They were settled by argument rather than measurement:
in each the first plan needed machinery that the second does not.

## A commit names marks, not Raft positions

A replica may apply a commit only once it has the writer's changes. The first plan was to log, with
each commit, the Raft term and index at which those changes landed in each shard.

That position is known only when the shard answers. A seller's search would have to wait for a
majority's fsync before it could even be described, and a batch that is resent after an election lands
at two positions. But the link already numbers changes, so that shards can drop repeats. That number
is known when the change is queued, is the same however often it is sent, and says nothing about Raft.
So a *mark* is that number. A search can set off at once and wait at the replica, and a token for own
changes costs no round trip.

It also gives a check for free: a leader's reply says how far the stream has come, and if that is not
what was sent, the shard has lost acknowledged changes and the link refuses to go on.

## A side record names a key, not a version

The obvious design gives each version an id, which its side record repeats. The stand-in could store
one with each row. PostgreSQL cannot: a tuple's `xmin` may be a subtransaction or frozen, its `cmin`
is overwritten by the deleter, and its `ctid` moves. And base rows, sent by a build, have no stamp.

Row locks make the key enough (see `docs/visibility.md`). The price is that a replica looks the key
up when it applies the commit, and again for a writer's view of itself.

## Aborts travel in the stream, not in the feed

The first plan put aborts in the feed, so each would be an entry in the database's Raft log, and every
node would hear of it. Worse, an aborted writer's changes could still be in a queue, and arrive after
the news, so each replica would have to remember aborted writers for an unknown time.

An abort only frees space, since a writer is invisible until it commits. And it is certain as soon as
the one process that could log the commit decides not to. So the link just appends it to the writer's
streams, behind its changes: nothing can arrive late, and nothing is logged by the database. If the
database dies first, its successor's incarnation record ends all earlier writers at once, and *that*
does come through the feed, in order with their commits.

## Tokens are looked up, not signed

A signed token could be checked by any node, but must be refused from the moment its transaction ends,
so the node has to ask the database anyway. Then the token may as well be 128 random bits. There is no
key to keep, share or rotate, and a token reveals nothing.
