# Altering an index without a rebuild

One more replica, another alias or one synonym each took a whole rebuild: 84 s for 2 million listings, which also ended a pinned report.

## What was built

Aliases already followed the catalogue's row at each snapshot, so the extension only writes that row. Placement already adds a copy to any shard that has too few, so the map only needs the higher number.
The database tells the map after the commit, and again in each incarnation. The number only rises, so a repeated or late message does no harm, and a rollback has nothing to undo.

The connector had two options:

| option | outcome |
|---|---|
| SQL edits `snapdex.definitions` itself | Not built. The connector writes those rows too, so its upkeep would wait for the caller's transaction, and a build that was under way would undo the change. |
| A request like a rebuild's, which the connector meets with the generation that it has | Chosen. Merging, dumps and restores need nothing new. If the generation cannot meet it, the request is simply built. |

The aliases take effect before the connector has read the body, so SQL must check them. That repeats the rules of `names.rs`, and one test runs the same bodies against both.

On a million rows, a call that changed the aliases and added a replica took 2 ms with the extension and 19 ms with the connector, in one run each.

## What is still a rebuild

- **Fewer replicas.** Placement never gives up a live replica, and has no move for that.
- **Search analysis and `collation`.** A node binds a search to the one mapping that the map has for its generation. An open snapshot must keep the former one, so a generation would need several, and each snapshot would have to name its own. Sending the mapping with each snapshot would put every synonym into every search. The connector also cannot tell in SQL which analysers only searches use.
- **A mapped column's rename**, for the same reason: it changes the names of fields.
