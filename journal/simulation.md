# Simulating the whole cluster

## The problem

Seeded tests drove the cores one at a time: a Raft member, a replica, a search. What joins them is async
code, and that is where the decisions about failure are: the commit's wait, dealing the feed, confirming a
snapshot, hedging, moving a replica, outliving a disk. Only tests of real processes ran it, and those cannot
replay a failure or lose an unsynced write.

## Three ways

Only the third was built, so the first two have no figures.

1. **Wire the cores together, and model the rest.** That was the plan, and the link's stream was split into
   cores for it. But nearly all the glue was being rewritten that same day, and a model of it would have been
   wrong by the evening. It would also have missed every bug below: none is in a core.
2. **Seams in the product**, as turmoil and madsim have: our own `spawn`, sockets and files everywhere. The
   product has plain threads for Raft, applying and searching, and `raft-engine` has its own files and
   threads. Every new one would have to remember the seam.
3. **Take the operating system's place.** A Rust program reaches the system through some forty functions of
   the C library, and an executable may define them itself. The product is not touched, and what is added to
   it later is simulated from its first day.

The price of the third is unsafe code in `simulation/src/host`, that it needs Linux, and speed: real
threads hand a baton to one another through the kernel. One seed, on a busy machine, took 0.52 s of CPU and
58,650 context switches, and a third of the time was the kernel's. Switching stacks in user space would
save most of that third, at the cost of assembly for each processor. It was not tried.

Consensus keeps its own simulation. It reorders and repeats single messages, which TCP cannot.

## Getting a seed to replay

Every run prints a hash of each thread's turns and each byte sent, and `--twice` compares two runs.
Addresses were dealt with from the start, since hash tables take seeds from them. These were not foreseen:

- Free space, from `statvfs`, travels in reports. Stories were identical and hashes differed.
- A damaged file is set aside under its inode's number, which 8 seeds of 250 showed.

## Wrong guesses

- **That the first failures were the product's.** Of the first 300 seeds 7 failed, all by the simulation's
  fault: of two overlapping fsyncs of a folder the earlier could undo the later, and a broken connection could
  stay open at one end. Later, a duplicated listener shared one watcher. A simulator that is harsher than any
  real system is as misleading as a kind one.
- **That random moments are enough.** With those mended, 2,000 seeds passed, but they had only 424 commits in
  doubt among 17,712 faults: a commit takes 5 ms, and the cluster is idle most of the time. Now two faults in
  three wait for a `COMMIT` or for the fsync of a folder, there are more of them, and some seeds have slow disks
  and links throughout. Of the next 700 seeds 18 failed, with [three bugs](bugs-found.md).
- **That a deposed leader is easy to catch.** It outlives its successor's election by about half a second, and
  the clients were all stuck on it. None of 300 seeds noticed. Now they ask all stores at once, and one gives
  up after 120 ms.

## The planted bugs

Seeds 0 to 99, with all kinds of fault. *Stuck* means that the cluster never worked again: when an index lacks
a committed change, its replicas refuse rather than answer.

| bug | seeds until caught | of 100, wrong answers | of 100, stuck |
|---|---|---|---|
| `acknowledged-early` | 4 | 0 | 29 |
| `fsync-skipped` | 2 | 6 | 23 |
| `proof-skipped` | 2 | 67 | 0 |
| `older-disk-votes` | 5 | 7 | 6 |
| `deposed-leader-grants` | 91 | 1 | 0 |
| `failed-shard-left-out` | 3 | 34 | 0 |
| `horizon-off-by-one` | 2 | 57 | 0 |

The same seeds pass with no bug planted. The tests name the faults that suit each bug, and then need only a few.

The switches were first a Cargo feature. But a feature that one crate's tests ask for can be unified into the
whole workspace, and nothing would say so. Debug assertions belong to the profile, which no crate can change.

## The first long run

3,000 seeds took 514 s at low priority on 26 cores that were shared and busy; a seed costs about 1 s of CPU, twice
what was hoped for. They had 75,971 faults, 189,711 commits and 432,766 judged searches. No answer was wrong. One
cluster never took commits again, which was a fourth bug, between a move and the rejoin rule.

## What it missed

Twenty thousand seeds passed on code in which the checker of real processes then found
[two failures to recover](bugs-found.md). One needs every node's folder to be lost, which no seed here does. The other needs
a log that is cut short under a running process, and then read from its files.
