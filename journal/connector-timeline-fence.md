# A promoted server's writes are fenced

## The problem

A search without a token must have every acknowledged commit, and a promoted standby takes commits that its old primary never hears of.
The [roll call](connector-roll-call.md) asked every standby before each such search. It had two faults that no rule about readers could mend. One dead standby stopped all those searches until an operator came. And a standby that had left no trace was promoted unnoticed.

## The rule

The indexed tables' triggers refuse a write on a timeline that has not been accepted. A connector accepts one once the map has a later epoch than the old server's connector holds, and a floor that the old server lacks.
Nodes already confirm the epoch for each search. The roster, the marks on the standbys and `forget_standbys` are gone: about 700 lines, for about 450.

## Choices

These were reasoned, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| Where is the accepted timeline kept? | In a sequence. A writer that waits sees it change at any isolation level, and no publication has it. | In a table: a `REPEATABLE READ` writer would never see the acceptance, and a subscriber to all tables would stop. In a materialized view: its refresh would wait for the writers that wait for it. |
| How does a restored dump take writes? | The value has a hash of the system identifier and the sequence's OID. Only a physical copy keeps both. | The system identifier alone: a dump from before a failover, restored into another database of that server, would refuse writes for ever. |
| What if the successor lacks the map's floor? | The connector claims an epoch with a random floor, which no log has. That ends the old server's epoch and its chance of another, with no new message or field in the map. Searches still wait for `adopt --accept-loss`. | Waiting for `adopt`: the application's writes would need an operator after most asynchronous failovers. Only raising the floor: another connector could go on serving its epoch. |
| What if the old primary lives on? | The connector polls its other hosts, and turns to one with a later timeline. | Staying: the successor would refuse writes until somebody stopped the old primary. |
| Does a write fail at once? | It waits for 5 s, in which a connector ordinarily arrives. | Failing at once, which every failover would show to the application. |
| `TRUNCATE` | A trigger on each leaf, since partitions do not inherit such triggers. After an upgrade the connector adds them in the background, with a lock timeout of 100 ms. | Adding them in the installation, which would wait for every open writer. |

Two standbys of one primary can be promoted to timelines with the same number. The accepted value is written only on one, so the other stays fenced. A connector does not depose the holder for a server while such a rival answers.

## What the first design missed

`COMMIT PREPARED` fires no trigger, and the roll call had covered it. So a search without a token that finds prepared transactions asks the listed hosts, or waits until those transactions have ended. A database that prepares none pays nothing for this but a look at `pg_prepared_xacts`.

## What is left

Writes with the triggers off are not fenced, and DDL [only for some roles](bugs/searches-missed-ddl-on-a-promoted-standby.md). The roll call covered those for the standbys that it knew of. Now searches of the old primary miss them until [the connector sees the promotion](connector-host-watcher.md).
A listed standby that is promoted by mistake is taken for a failover, as it is with the extension.
Nothing here has been tried on a real managed service, and the cost of the check, once in each writing transaction, has not been measured.
