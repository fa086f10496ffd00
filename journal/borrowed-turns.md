# Fewer wake-ups for a commit, and groups that overlap

A commit took about three times its floor, with 1 client and with 16. The floor is a plain table's transaction, plus two bare round trips and a bare fsync.

**Decision:** a thread that brings small input runs an idle Raft driver's turn itself. Groups for the shards overlap while at most 32 commits wait, and have no spacing. Raft pauses after 16 inputs, not 4.
**Sixteen clients gain up to two thirds, and one client nothing that we could measure. The goal of 1.3 floors is missed, and at several thousand commits a second the nodes pay for the gain.**

## Where the time goes

A commit woke twelve threads in a row, where the floor has four. A bare round trip between two cores of this virtual machine takes 60 to 75 µs, so a wake-up costs about 30. ([The earlier 15 µs](commits-of-few-clients.md#the-floor) were on a machine with no idle core to wake.)
Four were Raft's thread, and a fifth brought its answer back. Those are gone. One commit that met no other work, from `perf record --switch-events`, now spends:

| relay | the leader's network thread | a follower's | its write and fsync | the leader again | relay |
|---:|---:|---:|---:|---:|---:|
| 120 µs | 80 | 65 | 350 | 130 | 50 |

A bare fsync took 125 µs, but here three copies sync one disk at once. No fsync is needless: there is one on each copy, all in parallel, and then the WAL's.

## The rules

`fe1fdac3` has the switches. One cluster on a disk, with 200,000 listings in 6 shards × 3 copies, took one-row updates with uniform keys, and changed its rule every second, three times over.
The machine was shared, at a load of about 10. The rates include the time to connect.

| borrowed turns | Raft pauses after | overlap up to | spacing | 1 client, µs | 16 clients, per second | 48 clients, per second | at 1,875 a second: µs | the nodes' µs a commit there |
|---|---|---|---|---|---|---|---|---|
| no | 4 | none | yes | 1,669; 1,206; 1,453 | 4,516; 5,346; 5,579 | 10,402; 11,721; 10,337 | 2,604; 2,358; 2,396 | 943; 792; 774 |
| yes | 4 | none | yes | 1,513; 1,169; 1,114 | 4,777; 6,177; 5,663 | 10,735; 11,965; 10,527 | 2,086; 2,022; 2,514 | 911; 833; 812 |
| no | 4 | 16 | yes | 1,259; 1,867; 1,371 | 6,081; 7,288; 7,036 | 10,543; 11,004; 10,572 | 1,861; 1,943; 1,923 | 1,007; 873; 996 |
| yes | 4 | 16 | yes | 1,276; 1,510; 1,451 | 6,341; 7,729; 7,772 | 10,547; 11,857; 11,309 | 1,747; 1,686; 1,785 | 878; 735; 884 |
| yes | never | 16 | yes | 1,158; 2,044; 1,410 | 6,341; 8,688; 8,638 | 11,451; 11,399; 12,738 | 1,654; 1,629; 1,805 | 855; 731; 837 |
| yes | never | none | no | 1,269; 1,484; 1,455 | 5,451; 6,858; 6,969 | 15,146; 14,130; 14,086 | 2,106; 1,950; 2,035 | 844; 701; 766 |
| **yes** | **16** | **32** | **no** | 1,401; 1,588; 1,360 | 8,006; 9,422; 8,451 | 15,311; 15,160; 13,937 | 1,693; 1,673; 1,702 | 845; 762; 766 |
| a plain table | | | | 320; 407; 355 | 23,143; 26,520; 20,969 | 45,796; 39,920; 31,970 | | |

We expected borrowed turns to save a lone client 150 µs, which these runs are too noisy to show. They do seem to pay for overlapping at the rate of `slice`, where the nodes use no more than before.
The last four rules also held commit notices from 4 proposals a tick, not 25. By itself that changed nothing, so it was not kept.

**The cost.** At a load of 75 to 135, in runs of 3 s, the nodes used these µs a commit:

| offered | before | chosen, but with spacing | chosen |
|---|---|---|---|
| 6,000 a second, by 64 clients | 194; 266; 248 | 285; 356; 386 | 292; 336; 392 |
| 15,000 by 128, of which about 10,000 were done | 182; 120; 154 | 144; 145; 167 | 160; 173; 167 |

So at 6,000 a second it takes 0.6 of their 12 cores more. The link cannot tell that load from 16 clients who wait for it. The nodes could say in their answers when searches want the cores, which was not tried.
The stand-in's log keeps its spacing, and does not overlap.

A borrowed turn may read the log for a follower that has fallen behind, on a thread of the network. The driver then stops lending for four ticks, so a catch-up runs on its own thread.

**The two builds in turn,** in `bench/pgbench` with 100,000 rows and runs of 2 s, at a load of 250 to 650. Every index equalled its table.

| | 1 client, floors | 16 clients, per second | 16 clients, floors | a hot row, per second |
|---|---|---|---|---|
| before | 3.4; 3.7; 3.3 | 2,991; 2,688; 2,874 | 3.0; 3.5; 4.4 | 325; 384; 334 |
| after | 3.2; 3.2; 3.7 | 4,326; 3,938; 3,288 | 2.6; 2.5; 3.2 | 416; 342; 341 |
| after, with 1 ms more for each fsync (40,000 rows) | 1.7 | 2,111 | 1.5 | |

## With many clients

With 96 clients PostgreSQL used 443 µs a commit, against 154 without the index. The relay was 15% of its samples, and the extension in the backends 6%, with no function over 0.6%.
Half was the kernel, where switching and waking led. Passing encoded rows through the relay could save part of 7%, so it was not built. To keep 80% of the plain rate a backend must not sleep twice, which needs [the shards' round beside the WAL's flush](commits-of-few-clients.md#designs-for-what-is-left).

## Unchanged text

**This is not solved.** We meant to reuse the former version's tokens. This is one node's profile, over 22 s of 5,000 updates a second of a price, in 50,000 rows with 1 to 1.8 kB of text:

| seals and merges | the replicas' threads | of which analysis | the network, Raft and its log |
|---:|---:|---:|---:|
| 49% | 22% | 2 to 4% | 28% |

So tokens would save almost nothing with the standard analyser. The cost is in postings, for each term, and no function has over 8%. This text is made of titles, and has more rare terms than prose.
"Try merging terms without copying their keys" took the merge of dictionaries from 7.4% of the samples to 6.2%, in one run each, and was taken out again.
Only a version that points at an earlier doc's text can save most of it, and that changes every text search.
