# A feed and bitmaps, against copied sets

## The problem

Every shard must know which writers have committed, and must drop invisible versions before it scores or
counts. The design that we started from does both in the obvious way: each shard holds a copy of the set of
uncommitted writers, and for each match it looks up the version's stamp, its side records, and their stamps.
ZomboDB works like this, and its users report that visibility passes and commits are what slow it down.

A Larkspur search has about 5,300 matches and, at the target, 1.3 ms of CPU for everything.

## The options

1. **Copied sets.** Stamps beside each doc, side records in a hash map, uncommitted writers in a hash set.
2. **A feed and bitmaps.** The database sends its commits in order. A replica resolves each once, into a bitmap
   for each part and a history from which older snapshots are worked out. A match tests one bit.

The second is the real `Replica`. The first is only its inner loop, in `crates/engine/index/examples/copied_sets.rs` at
commit bcc9937, and was given every advantage: stamps in plain arrays, side records found by doc and not by key, a
fast hash, no aborted writers in the set, no commands and no `xip`.

Both held 2 M live rows and 3 M dead versions in the same order, filtered the same 5,300 random matches a
search, and had to agree on each count. The bitmap's time includes taking the snapshot's views. Times are
medians of 1,001 searches on one core of a shared machine. Bytes are those of a one-row commit, encoded.

| open writers | ns a match: sets | bitmap | bytes a commit: the whole set | the feed |
|---:|---:|---:|---:|---:|
| 0 | 43 | 1.3 | 1 | 27 |
| 10 | 74 | 1.3 | 14 | 27 |
| 100 | 74 | 1.3 | 104 | 27 |
| 1,000 | 74 | 1.3 | 1,005 | 27 |
| 10,000 | 77 | 1.3 | 10,005 | 27 |
| 100,000 | 84 | 1.2 | 100,006 | 27 |

That run had a load average of 3 to 8 on 32 cores. A second, at over 20, gave 64 to 174 ns against 1.2 to 2.1.

## Why the feed

- **A match costs about a fiftieth.** With sets, visibility alone takes 0.4 ms a search, nearly a third of the
  budget. The bitmap takes 7 µs.
- **A commit costs the same however many writers are open.** The set is smaller only below about 25 of them, even
  at a byte a writer, and it goes to every replica where the feed goes once to each node. Sending only the
  set's changes would fix the bytes, but changes must then be numbered so that a lost one is noticed, and that
  is a feed.
- **A position is a proof.** A set says who is uncommitted, but not whether it is recent enough for a given
  snapshot, nor whether this follower has a committed writer's rows. A position and a mark say both.
- BM25 needs totals over the visible rows. A bitmap can keep them up to date; a test for each match cannot.

## What it costs

The work moves to commits, and to snapshots that are far from the newest. `examples/costs.rs` measures that on one
shard of 10 M Larkspur rows in 7 or 8 segments, with a state published after every call. The two columns are
the quieter and the busier run.

| | | |
|---|---:|---:|
| a base row, in the replica | 3.7 µs | 4.7 µs |
| the same, in seals and merges | 10.7 µs | 14.2 µs |
| a one-row update and its commit, in the replica | 11 µs | 16 µs |
| the same with 10,000 writers open | 15 µs | 22 µs |
| views at a fresh snapshot | 0.9 µs | 1.3 µs |
| views ten commits behind | 8 µs | 11 µs |
| views 105,000 commits behind | 79 ms | 169 ms |
| a seller's views after a 5,000-row edit | 1.2 ms | 1.1 ms |
| committing that edit | 1.3 ms | 1.2 ms |

The old snapshot is the weak spot, and the one case in which sets would win for a small search: it is rewound
from the newest view by every search that uses it. That suits a report every ten seconds, and not paging through
an old pin. Keeping a pin's views between searches would cure it. History is also held in memory, and grows
until cleanup trims it. (Both have since been done: see [deciding visibility](deciding-visibility.md) and
[the cleanup policy](cleanup-policy.md).)

## Wrong guesses

- We expected the sets' cost for each match to climb with the number of open writers. Once the set is not empty
  it hardly moves. What is left is the stamp and the side record, most likely as cache misses, which no care
  over the set would remove.
- We expected renumbering to be the pause when a merge finishes, and designed around it. The pause was in
  deleting the merged files: up to 127 ms, during which the replica took no feed. Deletion is now a job of its
  own. The longest pause since was 44 ms during a build and 10 ms under updates, in the busier run.

## How we know that the bitmaps are right

`crates/engine/index/tests/model` compares every view with `Snapshot::sees` on a toy database. We planted 22 bugs by
hand, one at a time: undoing history in the wrong order, taking the left-out commits for a suffix, each wait
of the proof one short, no fence, a merge that misses a commit, and so on. The model caught all 22, 16 of them
with its first seed and the slowest (the fence) with its 56th. The scripted scenarios caught 18.
