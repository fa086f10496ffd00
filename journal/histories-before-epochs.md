# Histories, before the map had epochs

This was a page of the manual until [epochs](epochs.md) replaced it. What it says of Raft logs, the feed, generations, maps and the WAL still holds, in more detail
than [the manual](../docs/epochs.md) has now. What it says of the cluster's id, of moves, of seeds and of a restored database's incarnation does not.

Terms, log indexes, incarnations, generations, writers' ids, feed positions and WAL positions are counters.
A restore, a reload or a copy turns them back, and they are then used again for other things. Each run of
events that goes on from such a point is a **history**. Two histories can have equal counters and different contents.

## The rule

> 1. **A counter only orders events within one history.** Whatever is compared to decide that two parties share
>    a past includes a *nonce*: a random number that was drawn from the operating system when that past was made.
> 2. **The comparison comes first.** It is made before a member votes, leads, publishes a map, advances its feed or answers.
> 3. **No counter and no clock chooses between two histories.** For whatever is derived from the database, the database chooses.
>    Within a Raft group, the history that a majority holds wins. If there is no such majority, the stores wait for an operator.
> 4. **What loses is discarded only if it can be recomputed.** A store's files are set aside, and never deleted.

The sections below say how each counter is given its identity.

## Raft logs

This holds for every group: the stores, the map and each shard. The code is in `consensus/member/history.rs`, `foreign_logs.rs` and `provenance.rs`.

**Identity.** Each term has a nonce, which is the random id of its leader's boot. A log's *lineage* lists the first index, the number and the nonce of each of its
terms. It keeps at least the last 256, however far the log has been compacted. A store's checkpoint has a lineage too.

**Comparison.** Two members show each other their lineages and commit indexes when either has started. Nothing else passes between them until they have, nor while the
two conflict. Each compares again as its own log grows, since a log from before the fork agrees with both branches. Two logs conflict if they show something that one history cannot:

- a term has two nonces;
- or they differ in an entry that both know to be committed;
- or one differs from a committed entry of the other, although it has an entry from a leader that must have had that one.

A leader logs no proposal until the first entry of its term is committed. So a log that has an acknowledged proposal proves that commit by itself, even if its commit index was never saved.
That is not so against a copy that was made within the same term, where only the commit index shows it. So each store saves that index as soon as it advances, and the leader
neither acknowledges nor applies an entry until a majority has saved an index that covers it (`saved_commits.rs`).
A log that is too old to be compared counts as conflicting.

**Who wins.** A member gives way if a majority of the voters conflicts with it and agrees among itself, or if a partner that [holds its promise](../docs/failures.md#one-down-and-another-restarting) conflicts with it.
While a shard or the map is being moved, the voters are those of the membership that the map knows, and no learner counts. If that membership has only one voter, which may be speaking for an old disk, the target members decide.
A promise comes with its giver's history, which is compared too, since the partner's own log may end before the fork. A replica or a map voter takes a partner's word only once that partner has [attested](../crates/cluster/README.md#witnesses). Terms and lengths play no part, and stores that know that they have lost commits do not count. A store moves its `log/` and `checkpoint` to `abandoned/N/` and starts again. A replica or a map voter deletes its own. Each then rejoins as an empty member.
Without such a majority no store gives way, and the status has a problem of the kind `history`. The map and the shards can be recomputed, so they do not wait for an operator. A majority that agrees, and can attest, goes on without the others. Failing that, if all
the members of such a group are up, as in a group of two, they give way in turn, 5 s apart, until the rest agree. A replica that has failed gives way at once. Those that have just started go next, unless they are replicas that have attested, and a voter of the map lets its turn pass while the stores' map agrees with its own and not with another's. If the wrong history is left, its indexes are
[rebuilt](../docs/failures.md#a-lost-index).

Before the comparison a member may replay its own log on its own checkpoint, which are of one history. It gives its checkpoint to no peer. Whether a replica may *answer* is
decided by the feed, below.

**A checkpoint that is ahead of its log.** A store's becomes the base of its log, so the store can report it and lead with it. A replica's or a map voter's has no lineage, so
it is replaced by the leader's before that member takes entries or leads. The same happens if a leader overwrites the checkpoint's last entry.

**A peer's checkpoint.** A shard or the map can [abandon committed entries](../crates/cluster/README.md#witnesses), so every copy comes with its source's history, whether a leader has called for it or a replica repairs itself.
It is refused if that conflicts with the copier's log. Otherwise nothing is applied to it until that log is committed as far, and it is replaced if a leader or the log lacks its last entry.
The log saves the copy's index and history before it is installed, so that this holds after a restart too.

**An abandoned membership.** The map keeps the membership with the highest index. A leader that finds there one which its group has abandoned logs its own again at a higher index, after as many empty entries as that takes.

**A restore, or a loss?** A store's log records the folder in which it was last known to be whole, by the birth time of the empty file `log/birthmark`. A copy has another birth time.
A backup that is copied *over* the folder may leave that file in place. But the log's file `reach` is made anew at each start, and every 2 s while the log grows, and holds its own birth time.
If the two differ, the store makes a new birthmark, and so counts as a copy (`consensus/folder_id.rs`). For a copy from a store's last 2 s, the birthmark has a second name and each write changes its modification time, so that `cp -a` and `rsync` replace it.
A change of owner, mode or modification time alters no birth time. So at its
start a store knows whether it is whole, empty or a copy, and it stays so until it has caught up. After a restore it still counts as a copy for the stores that were restored with it, until they restart.

| when the stores have all reported | they |
|---|---|
| every majority has a whole store, or none has any entry | go on |
| every folder is a copy | take that for a restore, log a warning, and go on from the most advanced log |
| otherwise | refuse sessions, say why, and wait for [`snapdex accept-loss`](../crates/stand-in/MANUAL.md#when-most-stores-have-lost-their-folders) |

A snapshot of a file system keeps birth times, so stores that are rolled back in place look whole. The nodes are the witnesses then. Each keeps a *bookmark* in `feed-cursor`: the end of the feed,
the cluster's id, and a nonce for each restore and each `snapdex accept-loss` so far, which the stores record in their log. It shows the bookmark to the leader and saves a later one, at most every 0.5 s. On SIGTERM it saves how far it has read.
Any of these proves a loss (`store/leader/losses.rs`):

- a bookmark has this cluster's id, or the one from before the database last moved, and every acceptance that the database knows, but names a place that is not in the database's feed. The stores remember their last 4,096 incarnations for this, however far the feed is trimmed;
- the database's last acceptance is one that the node has seen given up by a later restore or acceptance. A bookmark lists the last 256 of those;
- a running node has read further in one of the database's incarnations than the leader's log goes;
- replicas of one of the database's own indexes have read a feed that the database lacks, on two nodes or on the only one.

An acceptance explains any such evidence from before it, so a node's folder from before a restore stops nothing. Nor does one from a copy of the cluster, which has another id. For any other evidence, the leader logs that commits are missing.
Every commit then fails with 25006, and health is red, until `snapdex accept-loss`. Reads go on.

**If the latest folder is put back** (`consensus/member/missing_commits.rs`). By then the rolled-back stores have elected a leader, and so have a history of their own. But a store that knows that commits are missing
outvotes nobody, and neither does one that has not yet replayed its log, unless a peer that has, and knows of no loss, has committed as much. Stores that lack commits give way themselves, all together, to a log that has every commit and every acceptance of theirs. They set their files aside and start empty, and
`snapdex accept-loss` then goes on from that log. They wait for every store to be up first, because one that is behind may not have heard of the loss. It gives way on the word of a peer that has, and that has committed at least as much.
If they have taken a commit that it lacks, neither side gives way, the status says how to choose, and `snapdex accept-loss` is refused until the operator has.
A latest folder that comes back before the loss has been found is outvoted like any other. Once the loss is found, the status says to move its files back from `abandoned/`.

A store that has just started holds commits back until it has checked the bookmarks of at least half of the nodes, or until 5 s after the stores first had a leader (`store/roll_call.rs`).
Commits are taken from then on. A node that brings its evidence later still stops them, and those that were made meanwhile are kept.

**What is not noticed.** If a majority of the stores is rolled back by snapshots before any other disk has a trace of a commit, every disk is just as it would be had the commit never been made.
No rule can tell that from an ordinary restart. Nor can a node order two restores from one backup if it saw only the second: to that node, going back to the first looks like a third restore. The original ignores the bookmarks of its copies, but not the reverse: a copy that is made from snapshots needs `snapdex accept-loss` if those of the nodes are later than those of the stores.

## Incarnations and the feed

**An incarnation is a number and a nonce** (`mvcc/ids.rs`). Every writer's name and every stream's name contains both, so the changes of a
forgotten incarnation are never taken for those of a new one with the same number, by a commit or by a writer's own search. Two
incarnations with one number are ordered by their nonces. That order means nothing: it only decides which stream fences the other.

**A place in the feed is a position and the nonce that is in force there**, which is called a *cursor*. A nonce is in force from the first
position that its incarnation assigns. Only one process ever assigns positions under it, so a cursor identifies the whole feed up to that position.
On the stand-in, that first position comes before any [reserved commits](../crates/stand-in/README.md#a-large-commit-takes-a-later-position) that the incarnation
inherits, because another history may have put other commits in the gap.

| who | checks | otherwise |
|---|---|---|
| the database, for each read of the feed | that the reader's cursor is in its own feed (`link/feed_history.rs`) | It confirms that it leads, since a deposed leader also lacks later positions. It then says that the reader has *diverged*. |
| a replica, for each batch and each empty range | that it passes through the replica's cursor (`FeedBatch::passes_through`) | It does not advance, and asks the database. If it has diverged it fails, and copies a peer. If no peer is sound, the index is [rebuilt](../docs/failures.md#a-lost-index). |
| a replica, for each search | that it has followed the snapshot's nonce, and that no other took over before the snapshot's position | It waits if it is behind, and otherwise refuses. |

A node's subscription holds no data, so when it has diverged it starts again from the end of the database's feed. An index that had not gone past the
backup goes on as if the database had only restarted.

### A restored database takes an incarnation above the nodes'

The shards and the map refuse an incarnation that is lower than one that they have heard from, which is how a deposed leader is fenced. A restored
database meets the same refusal, and so does a copy that runs beside its original. To tell them apart, the link asks the nodes to get a fresh
snapshot from their database, *after* it has seen the later incarnation (`link/foreign_history.rs`). A deposed leader gives out no snapshot, and the nodes do not
ask a copy at another address. Only if every node that gets one names this very incarnation does the database end it, and begin one with a higher number.

- The stand-in logs the new incarnation. After all the stores have been down, it looks at the nodes before it accepts sessions, so that usually none is ended.
- On PostgreSQL the relay saves the number in `snapdex/incarnation-floor`, and starts again. A build that ran into the refusal fails once, and can be tried again.

A node that was down may know a still later incarnation. If that is ever in the way, the same happens again. No answer depends on these numbers, or on a clock.

## Generations

**A generation is a number and a nonce** that is drawn for that one build. The number orders the builds of one history, so that the map
can refuse those of a deposed leader. Everything that holds a generation's data is named by the nonce:

| what | is named by |
|---|---|
| a shard's Raft group, and so its log, its messages and its checkpoint transfers | 51 bits of the nonce, and the shard's number |
| a shard's folder, `shards/NUMBER-SHARD.NONCE`, and its manifest | the whole generation |
| streams, marks in the feed, and searches | the whole generation |
| cached results | the nonce |

So a disk from another history, or from before the cluster was loaded again, has no shard in common with a later build, even if no node that
was up at the time had seen its number. Its replicas are deleted when a confirmed map does not list them. Messages and the status show only the number.

Ids from before there were nonces are read as having the number 0. So the stores' folders of the previous format are used as they are, and keep their tables. One that [comes back later](#raft-logs) is set aside. A node's folder
of that format is refused unchanged. It must be emptied, and the indexes are then rebuilt.

## The cluster and its map

### The cluster's id

Two clusters that are made from one template have the same names and the same secret, and so has a copy. So a cluster also has a random **id**. Each member keeps it
in the file `cluster-id`, and the handshake lets frames pass only between members that have the same (`protocol/identity`).
The id belongs to the database. Taking another id deletes nothing: it changes whom a member talks to, and the rules on this page then decide about its data.

The file also holds the member's own address, and those that it was given for the other kind of member. If its own has changed, or all of the others, the folder has **moved**.
Nothing shows whether it was moved or copied, so it starts with no id, as an empty folder does.

| a member | takes |
|---|---|
| the first store by name, when all the stores answer and none has an id | a new id. If the stores have moved, a majority is enough after 10 s. |
| another store without an id | the id that a store has, if it had that id before, or that store is the one that draws it, or most of the members that answer agree |
| a node without an id | the id of a majority of its stores. An only store is believed if the node had that id before, or that store calls it by name, or most of the members that answer agree |
| any member with another id | the id of a majority of the stores, if at least half of the other nodes have it, and more than have its own. A store that has shared its id with every other store since it started takes only the id of a move. |
| a node with another id | the same, if a store with that id calls it by name and either that database has an index, creates one or has moved, or the node has no index and *every* store has that id |

The last row needs each side to be configured with the other's address, so one recycled address is not enough. A node that has joined counts as configured with the stores of
[its seeds](#a-node-that-has-joined). It follows that:

- A namesake at a member's address is a member that is down. `snapdex status` says which it is.
- A copy of the database, or of the whole cluster, at other addresses gets a new id, and the original refuses it. The original's nodes keep their id even if the copy
  calls them, because the stores at the addresses that they were given still have it.
- A folder from before the whole cluster was emptied and loaded again takes the live id, and then catches up.
- If most of the stores come back with such folders, they elect no leader without the rest, so they claim no node. The nodes and the other stores keep the live id, and health is red.
  If most of the nodes have gone back too, the other stores keep it for as long as they run. After a restart, nothing tells their folders from those of an earlier load, and they set them aside.
- A store that is started on the wrong, empty folder is a new database. The nodes keep their indexes from it, unless it creates one.
- A new database, such as a restored dump or the result of `pg_upgrade`, gets the old nodes with its first build, and their folders need not be emptied.

**The nodes never follow a database to addresses that they were not given.** A folder that has moved may be stale: while a node was down, the store may have gone on in a copy of it.
That leaves no trace in the folder or on the node, so [no rule can tell](bugs/stale-folder-took-a-moved-stores-nodes.md). The moved store, the nodes and `snapdex status` all say what they see, and an operator
[gives the nodes the addresses](../docs/epochs.md#moving-the-database).

An emptied store cannot know that it has moved. So each member keeps in `store-addresses` what each store first announced, and tries any other address that it announces later.
The exception is an address from before the member was given another for that store, where a backup may have been started.

Stores that move one at a time keep the id, and so do the folders and backups that they leave behind. So every member keeps in `store-moves` which addresses each store has left (`protocol/identity/moves.rs`).
A store that starts in an empty folder, or in one that was last used elsewhere, records that it has left all its other addresses. So that backups and strays do not unseat the live stores, it does so only when all of these hold:

- It has heard from a majority of the stores, counting only those that have data and are not in the same position. A store that returns to an earlier address also counts any that have caught up. Any other goes on counting one that has since stopped, until that one's own move is recorded.
- No store with its name and its id answers at those other addresses. If one does, and would count, it is the newcomer that ends. A store that is paused or cut off cannot be told from one that is gone.
- It has caught up itself, or it returns with its folder to an address that it had left. An empty store returns to one only when an operator allows it.

Members merge their records in announcements, and before a new connection to or from a store is used. A node first asks the other nodes, for up to 1 s (`protocol/transport/move_check.rs`).
No connection is used while either end is at an address that it has left. A store that finds itself there ends, and [refuses to start](../docs/epochs.md#moving-the-database) until an operator allows it (`store/superseded.rs`). Nor does a store take a new id at an address that it knows it has left.
It also refuses to start if the nodes say that its name has last announced another address, and a store with its name and its id answers there.

If the moves were not recorded, there may be two databases with one id. Each needs a majority of the stores, so some store then runs twice. A node saves the addresses that stores have moved to, and asks at each of them and at the configured one who is there,
before it uses a new connection to any store and twice a second afterwards (`protocol/transport/twins.rs`). While any store answers as two processes, the node calls no store. It does not choose between them, and saves no finding.

Members pass on the addresses of the stores that have moved, in announcements, which only those with the same id receive. A node without an id asks the stores that it reaches, but only if they all have one id, more of the members
that answer have it than any other, and those are as many as a majority of the stores. An address chooses no id: the table above still decides. So one recycled address cannot lead a node to a copy, and the other nodes cannot lead it back to stores that it is no longer configured with.

An emptied node that can reach nobody but one store has nothing to check that store against, and believes it if it is the database's only one.

### A node that has joined

A node that was started with `--join` asks its seeds which id they have, before it uses a store and every second afterwards (`node/map/seeds.rs`). A seed that has joined too may only be slow to
follow a move. So if it has this node's id or the previous one, it has no vote, and its own seeds are asked in its place.

| the seeds | the node |
|---|---|
| more have its id than have another | uses its database |
| none has its id, and most of them, silent ones included, have one other id | forgets the stores' addresses and takes those of these seeds. The table above then gives it their id. If they return before that, it takes their addresses for the stores again. |
| some have another id, but neither of these holds | calls no store, not even through another node, so it refuses searches. Its log and its status say why. |
| all are silent | goes on as before. After a restart, it uses its database. |

A seed is a member, not an address. The node saves which member each address stood for, and the id that it last left, in `known-seeds`. A seed that has moved is asked at its new address, and one that was removed is not counted.
Nor is a silent address at which no member was ever seen, if another seed is known. A seed that is still with the database that this node has left is counted only if that one runs and this node's own does not.

If the whole database has moved from one seed's address to another's, as with `--join primary,standby`, it may fail back. So the earlier address has a vote of its own whenever it answers with an id
that was drawn for a move away from the node's. A failback is then judged like the first failover. A new copy of the live database at that address looks the same, so the node refuses searches while both run.

While a seed is down, its address may pass to another cluster. Whatever answers there counts as silent, unless one of the two ids was drawn for a move away from the other, or that cluster lists this node or calls it by name.
It is not counted at all if it has the name of a node that was removed. It is followed only if it has the name of a member, and its cluster lists this node or calls it.
While the node's own database runs, it follows its seeds only once no founding node is still with that database, and refuses searches until then.

One seed that has left may be a copy's node at a recycled address. So unless two seeds or two founding nodes have left, the node follows only if no founding node is still with its database, whether or not that runs.
It must also hear enough of the nodes to know that: all of them while its database runs, and otherwise a majority, itself included. Until then it refuses searches.
A seed that is back with a database that the node has left, or at an address that its store has left, is not one of those two, except in such a failback. If no other seed or founding node has left, all the nodes must answer.
A node that knows that its stores have moved also ignores the call of another database until it may follow its seeds there, since it still tries the old addresses.
It heeds one that answers at most of the stores' present addresses, as a restored database does.

A refusal does not end just because a seed that had left falls silent. Unless the seeds that stay outnumber all the others, or all of them answer, the node asks the other nodes.
It goes back to its database only if more founding nodes are with that than have left, and a majority of the nodes answer and have not left.

A copy that passes these checks [looks just like a move](bugs/joined-node-and-its-seeds.md), as one does that has the name and the address of the only founding node. So give a cluster several founding nodes, and a node several seeds.

### Which map wins

Each first map has a random id, and each leader of the map's group begins an *epoch* with a nonce. A map lists its last 64 epochs,
so it can tell whether it descends from another (`protocol/map/history.rs`). Versions and generations never choose between two maps that do not.

A copy from a disk or from a peer is a **hint**. A copy is **confirmed** if the map's leader sent it to this process after a majority had confirmed
that it still leads. Nodes, stores, the link and the relay all follow one rule (`protocol/cached_map.rs`):

| a process's copy is replaced by | and is then |
|---|---|
| the leader's map, whatever its counters | confirmed |
| a map that descends from it | a hint |
| a map of another history that most of that map's voters hold | a hint |
| a map of another history that a peer has had confirmed, if the copy is only a hint | a hint |
| on a node, the first store's map of another history, if the copy is only a hint, and for 15 s no majority of its voters has shown it, while some voter of either map has held another history | a hint |
| on a node that is its own map's only voter, the same, although that voter has confirmed it | a hint |

A hint is enough to find replicas and to open them, so searches and commits go on while the map has no majority. **Only a confirmed map makes
a node delete a replica.** The last four rows let a voter with an old disk find the group that cannot elect a leader without it. It then discards its own log of the map.
A node that is joining or leaving the map's group [counts towards neither](bugs/map-from-a-drain-neither-wins-nor-gives-way.md) of the table's majorities, so a map that its holders keep is one that can spread.

A node with a disk from when it was the map's only voter is a majority by itself. So an only voter, of the map or of a shard, starts only once the map is confirmed or most stores have shown their copies. It takes any that descends from its own.
If a store's map is of another history, and has other voters, it waits for about 30 s for one of the two to give way.
If it hears the stores for 10 s and cannot reach them, it starts anyway, since they can commit through it.
A map with one voter never replaces a map of another history while other voters of that map are up, and such a node discards its log as soon as it hears that the map has gone on without it.

### A map that can elect no leader

The voters may have lost so much that none has both a replica and a log that the others may vote for. The map is then *refounded* (`node/map/refounding.rs`).
Its first voter by id waits until every voter has answered for 15 s, with a healthy disk and without a leader. It collects the copies of the voters and of a majority of the stores, and
makes the next version of the latest one. That version has the same roster and placement, so no replica is deleted. It names a new Raft group, in which no old log votes.

It descends from the old map, and so spreads by the second row above. A node deletes its log of the old group before it joins the new one, and every node that the old group may have as a voter is a
voter of the new one. So the two never both have a majority. A voter that is down is waited for, since it may have the usable copy.

## PostgreSQL's WAL

The feed is a function of the WAL, and the relay's checkpoint holds the result up to some position. That position and the
timeline are counters. They repeat after `pg_resetwal`, after a crash recovery that ends early at a damaged record, after a power cut with `fsync = off`, and in a plain copy of a running server.

So each checkpoint has a nonce. The relay flushes a record with that nonce to the WAL, after the checkpoint's position and before it
writes the file. A starting relay reads the WAL from that position, and must meet the record before it logs its incarnation or serves
anything. A WAL that has the record shares all that precedes it with the WAL that the checkpoint was made from.

If the record is missing, the database wins: the checkpoint is discarded, a new feed begins, and every index is stale until a superuser
has rebuilt it (`postgres/src/relay/feed_log.rs`). If the WAL was cut short only after that record, the checkpoint is still true, and the relay
goes on as an older copy of the server does. A replica that has received more then finds that the [feed](#incarnations-and-the-feed) is of another history.
A [copy of a server that had not been shut down](../docs/postgres.md#copies-of-a-running-server) keeps its feed, but rebuilds every index.
