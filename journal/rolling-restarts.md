# Rolling restarts, and the version in the map

SIGTERM used to end a node at once, so every restart cost each of its shards an election.

## Measurements

Three nodes and PostgreSQL ran on one machine, with a load average of 140 to 195 and their data in memory, so fsyncs were free. Four clients committed to 12 shards, one searched in SQL and three over HTTP, and every answer was checked.
Each node was stopped and started twice. An HTTP client waited while its node refused connections, and any other failure was counted.

| | longest commit | failed requests |
|---|---|---|
| SIGKILL, debug build | 1,078 ms | 9 |
| SIGTERM, debug build | 46 ms | 0 |
| SIGTERM, release build, three runs | 30, 55 and 70 ms | 0 |
| the same with six nodes and the stand-in | 48 ms | 0 |

A node took 0.11 to 0.18 s to stop. Three changes were measured only together:

- A stopping leader uses the existing transfer, without the second for which a reason must otherwise hold. It stays until it knows its successor, who may need its vote. A stopping follower asks not to be chosen.
- The link paused 20 ms between rejections, which is longer than a transfer. The pause now starts at 1 ms and doubles.
- Closing an idle connection races with the client's next request. So responses say `Connection: close`, and only a connection that has been idle for a second is closed unannounced.

A node does not wait for searches from SQL or from other roots, since those are retried elsewhere. The stand-in's sessions still end with its leader.

## The version

A version for each connection cannot cover log entries, which a member that is down will read later. So the map holds one too. Its leader asks by the greeting itself, which every release can read, and needs no new message.
Raising it on command would allow going back after a whole upgrade, but is a step to forget. It rises by itself.

It was tried with two builds that differed only in their ranges, 14 and 14 to 15. The nodes were upgraded under the load above, with no failure and a longest commit of 42 ms, and then the three stores without load.
The version stayed 14 until the last store, and the old build was then refused. No message has two encodings yet, so that part is untried.
