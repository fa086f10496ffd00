# Short commits beside bulk work

A stream is one queue, so a commit could wait behind 5 MiB of a backfill or of a large `UPDATE`. Beside a rebuild, 16 clients could not keep up 1,000 updates a second.

**Decision:** while short commits arrive, bulk changes join a stream in slices of 16 KiB for each millisecond of a round trip, and at most two slices are unanswered.
**The goal, a p99 within twice the usual one, is about met beside an update and missed beside a rebuild.**

Serials cannot be reordered, and a second stream would need its own marks in every commit and snapshot. Holding bulk changes back before they get their serials changes no protocol.

## Figures

PostgreSQL and three nodes shared 20 cores, with folders in memory and a load of 90 to 180 from other work. The table had 1.1 million listings in six shards.
Sixteen clients offered 1,000 one-row updates a second. The times leave out the wait for a free client, which flatters the unpaced runs that fell behind.
One cluster took the two rules in turn, three times, and its index then equalled its table.

| beside | short commits a second | p50, ms | p99, ms | the bulk work, s |
|---|---|---|---|---|
| nothing | 976; 989; 981 | 2.0; 2.0; 1.4 | 8.5; 9.8; 6.1 | |
| a rebuild | 348; 652; 994 | 5.4; 4.1; 3.6 | 576; 273; 203 | 6.8; 4.3; 3.1 |
| **a paced rebuild** | 977; 1,011; 981 | 12.8; 12.5; 8.2 | 56; 60; 36 | 9.6; 8.6; 5.5 |
| an update of a million rows | 433; 986; 999 | 14.0; 10.1; 7.6 | 353; 81; 40 | 10.1; 7.1; 7.5 |
| **the same, paced** | 1,005; 1,004; 1,007 | 6.6; 6.2; 4.8 | 21; 20; 16 | 10.6; 9.4; 8.1 |

A rebuild under writes takes up to twice as long, and its median commit is worse. We suppose that the scan now keeps all six streams busy, where it used to stall on a full one while the others ran dry.
A backfill's buffers have 32 KiB, so its slices do too. Smaller ones, and one allowance for all of a node's shards, were not tried. Nor was a slow network.

## Indexing a row

A rebuild costs each replica 13 µs a row: 52% in seals and merges, 39% in the tail, and 7% in the log and the network. No function has over 7%, so we changed nothing there.
