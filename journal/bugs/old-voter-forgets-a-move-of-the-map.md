# An old voter forgets a move of the map

Harm: wrong answers
State: fixed
Found by: [the model of epochs](../model-check.md#epochs)

There were two cases. Each needs one old disk, a change of the map's voters, a failover, and a deposed primary that lives on. Fresh searches on some nodes are then answered from that primary.

## A move that no server has heard of

The rejoin rule assumes that the witness knows of every move. But a move of the map waited for no server.

1. The voters are A, B and C. The primary and its standby are down, or cut off from them.
2. A and B commit the start of a move, and D replaces C. C is silent from some point on, and keeps its log.
3. B returns with a disk from before the move. It reaches C and both servers, but neither A nor D.
4. The servers vouch for the old map, which lists no move. So B and C go on as one group, and A and D as another.
5. One group grants the standby an epoch, and the other goes on confirming the primary's.

The same happens if one voter grows to two, or three shrink to two.

Nor is it enough that the primary has heard of the move. A voter whose log is from before it may take the map with the standby's grant as a hint. It then skips the servers of earlier
epochs, and the standby may so far have saved only the map of its terms. An attestation now refuses a map whose `voters_since` is below that of the voter's own copy.

| candidate fix | in the model |
|---|---|
| Raft changes its members only once the holder has saved the map that lists the move | Not enough. Of two voters, one confirms an epoch by itself, while the other has gone back to the middle of the move and goes on without it. |
| That, and a search needs a strict majority of the voters | Enough for one claim and one old disk, while the voters go from 3 to 2, from 1 to 3, or one is replaced (5.4 million states). A search then needs both of two voters. |
| The holder saves the map both before Raft's change and after it, and only then does the move end | **Built.** It holds, and one voter of two is still enough for a search. Without either wait the model finds a stale answer. |

With any of them a dead voter is not replaced while the holder is down, and `adopt` needs every voter. We first meant `snapdex remove` to override the wait, but that would have brought
the bug back for every removal during an outage. Instead an adoption excuses a voter that has been removed, and the new holder then witnesses the move. What is left needs an adoption, the return of
the node that the operator declared gone, an old disk on a second voter, and the deposed server. Those three then have exactly the disks that they would have if the third voter had simply died, so it is in the fault model.

The wait needs no new state in the map. Each voter withdraws Raft's target until it has seen the holder save the map, and the allocator asks again before it ends a stage.

## An only voter meets the peer that it removed

1. The voters are A and B, and B is removed. It stops before it hears that the move has ended, and keeps its log.
2. A, the only voter, grants the standby an epoch.
3. A returns with a disk from before the move, and B starts again.
4. Each hears from all its peers, so neither asks a witness, and they confirm the old primary's epoch.

The rule assumes that those who lose anything are a minority of every membership, and A was the whole of one. If *all* the voters go back to before a failover,
they ask no witness either.

Our first candidate was to require an attestation, even with every peer heard, whenever the best log lists a move that ends with an only voter.
In the model that is not enough. A disk from between Raft's removal of B and the map's record of it has A alone in its log, but not in its map, so `check_map_if_alone` asks nobody.

Forbidding the state would not do either. A cluster of two could never be drained to one node, and a cancelled move from one voter to two passes through it too.

**Fix.** Raft may elect whom it likes, but a new leader whose map lists a move to or from an only voter asks the witnesses before it confirms or changes anything. B's log must list the move, since both committed that, and during
a move only the leader confirms searches. If a witness has a later map, the group is refounded from it. The rejoin rule is unchanged.

When an only voter is *replaced*, the model first found two only voters: the old one went back to before its successor voted. That was the model's own fault. The product ends a stage between the promotion and the removal, and so
the holder has by then saved a map in which both vote.

## Tests

`tests/suite/map_moves.rs` plays the second case beside PostgreSQL, and checks the first one's wait. In the model they are `voters_that_move_follow_one_server`, `voters_that_shrink_to_one_follow_one_server` and `each_safeguard_of_a_move_is_needed`.
