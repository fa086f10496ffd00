# The stand-in as one server of the map

**Problem.** The stores kept their own records of which addresses each had left, and ended themselves when they seemed to be superseded. Every fix
brought [another stall](bugs/store-that-moves-back-waits-for-one-that-needs-it.md) or [wrong answer](bugs/backups-at-old-addresses-took-the-nodes.md).
The map now decides, and the stores only have to say what their folder, their floor and their log are (`store/server.rs`).

**The floor** is an index of the Raft log, and the nonce of that entry's term. A place in the feed would have done too, but the stores forget their
incarnations at each acceptance of a loss, and a horizon moves the feed every second, which would keep an idle map busy. The floor moves only with a commit or an election.
It has to move with elections, because a lineage keeps only 256 terms. A mark needs no nonce of its own: an earlier copy lacks its index, and can only fill that in another term.

**The folder's id** is a number that a new database logs before anything else. Upgraded ones have 0, so that every backup of them is still the same database.
With one constant for all, a store on an empty folder would lack the floor and refuse even `CREATE TABLE`. With the number it is another database, which the nodes ignore until it builds an index.
It also counts as the first acceptance of a loss, so that the old database's bookmarks do not stop it.

**Without the epoch, a store only extends bookmarks of its own past.** At first it gave one to any node, as long as its copy of the map named its folder. An emptied node then took one from
stray backups, and showed it to the live stores, which stopped. To give none without the epoch would leave no trace of the commits that are made while the map is down.

**A missing floor is logged as a loss.** Refusing commits for as long as the map says so would have been less code. But only a logged loss keeps the rolled-back
stores from outvoting a latest folder that is put back, and it outlasts a map that is down.

**A restore still explains the nodes' bookmarks, but does not give up the floor.** Without the first, a node's folder from before the restore would stop commits months later.
The second needs `snapdex accept-loss`, since stray backups look the same. Stores that are all copied to other disks lose nothing, have the floor, and need no command.

**Cost.** A grant ends the incarnation, and so every session. A leader therefore waits for the map before its first incarnation, for up to 5 s after a start and 1 s later on.
The first build of a new database beside old nodes ends its session, and has to be repeated. Each election has one more round of heartbeats.

**What the simulation found.** It now moves stores, runs stray copies, and adopts a copy while the deposed stores live on. With three to five voters it found one stall: a store that
moved with a damaged log waited for its peers, which refused it until it had asked the map to record its move. With one voter (`--nodes 1`), 5 of the first 24 seeds failed, most with the deposed database back in charge:

- The voter came back with an old disk, took its witnesses' later map as a hint, and then led from its old log. It now discards a log that does not descend from that map.
- If the old disk was of another history, the stores took *its* map as a hint before it had questioned them, since most of that map's voters held it. They now keep a later epoch against an only voter's hint.
- It did not wait for the adopted stores if they were still starting, although they were new in `--stores`. A node now saves the addresses with which its map was last confirmed.

The model had three voters, and treated a witness as something that cannot forget.

If a store moved while the whole map was lost, the nodes waited for it at its old address before they founded the map again, and its peers refused it until a map had recorded the move.
We first kept the simulation from drawing that, which was no fix. A map is now founded once most stores answer with maps of their own. Every store was asked only in case it alone knew of a node with a live map, and
most stores now [save each move of the voters](bugs/old-voter-forgets-a-move-of-the-map.md) before it happens. A new cluster still waits for all its stores.
One stall is left. If a store moves while the whole map is lost, the nodes wait for it at its old address before they found the map again, and its peers refuse it until a map has recorded the move.
Restarting the nodes with its new address should end that. The manual says to move stores from green, and with fewer than three nodes the simulation now does.

## Rejoining now takes two waits in a row

Seed 9 of `commits_resume_when_two_of_three_members_fail` missed its 5 s by a hair: one node was down and another came back empty. A trace of another seed showed why. A shard attests only against a
confirmed snapshot, which needs the map to have rejoined first, so the two waits that used to overlap now add up. Over 90 seeds such a restart stopped commits for up to 4.6 s.

Both pauses between attestations went from 500 to 100 ms, and the worst of those seeds then took 4.4 s, which is within chance.

The guess that the waits were for silent members was wrong. A trace of each group's status showed that an attestation took 0.3 s. The rest was an election timeout: the member that rejoins moves up
one term, the survivor learns that from a refused pre-vote, and it then waited 1.2 s for an election that nobody was holding. A member that knows that there is no leader now keeps its short timeout
through one such term. The time to the third commit after the restart fell from 4.9 s at worst over 41 seeds to 3.4 s over 61. The two waits are still in a row.
