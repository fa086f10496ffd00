# What building and writing cost a replica

**Decision:** a build seals several tails at once, merges seldom while it runs and thoroughly when it ends. A view's pages
hang from two levels of pointers. The tail finds a short term without reading its text.

Every figure is from a shared machine at a load of 100 to 350 on 32 cores, and from one run unless a range is given. So they are
CPU times and sizes. Wall times there mean nothing.

## The problem

Building 10 M rows took 97 s, and left nine parts, which took 60.5 bytes a row without `_source` against a goal of 60. A profile of one
node, building 2 M rows, found 28.4 s of CPU, nine tenths of it in the replica:

| share | where | why |
|---:|---|---|
| 10%, and some of the 9% in `memcmp` | finding a word in the tail | the table held an ordinal, which led to the text's end, which led to the text |
| 8% | reading postings for a seal or a merge | a search's cursor, a kilobyte large, was made for each list, and most lists have one doc |
| 4% | choosing a block's coding | every width of patch was tried, for one doc too |

And the shape of the work was wrong. One thread sealed, so the stream waited for it. Merging by fours wrote each row four
more times, for the sake of searches that cannot begin until the build ends. Then the build's own rows counted as traffic, so the replica
was not at rest, and did not merge the leftovers, until two ticks without writes had passed. Beside steady writes they never do.

## What changed

- The tail's table holds a term of up to eleven bytes in the entry itself, and a list knows its last doc.
- The writer reads lists into buffers that it keeps, renumbers them without a branch, and orders terms by their first eight bytes.
- A full tail is set aside at once, and the next checkpoint seals all that are full side by side. The bound on what is unsealed
  went from 96 to 160 MiB to give it some.
- A build merges thirteen segments at a time. When it ends a checkpoint is due, and the replica counts as resting.

| | before | after |
|---|---:|---:|
| a node's CPU until 2 M rows are searchable | 28.4 s | 19.5 s |
| parts after building 10 M rows | 9 | 2 |
| bytes a row then, without `_source` | about 60.5 | 56.6 |

Some of the first gain is merging that now comes later: at 10 M rows a node spent 130 s of CPU on the build and 20 s more after it. Of the bytes saved, 0.6
came from a narrower column for the sort field, which was made at the same time. I had meant to shrink the table of keys,
and did not need to: fewer parts mean fewer copies of the dictionary, and denser postings.

## Changing a view

A commit changes a view that searches hold, and a search that is a commit behind changes one too. Each copied the table of pages, and so
wrote to a count in each of 306 cache lines. One change to a clone of a bitmap of 10 M docs, in a loop by itself, three runs:

| | one thread, µs | four threads, µs |
|---|---|---|
| one table | 4.2 to 4.5 | 7.1 to 7.3 |
| **shelves of 16 pages** | 0.63 to 0.67 | 0.81 to 1.09 |

## What I left alone

- **Indexing an update's text only if it changed.** Under 1,875 transactions a second a node's replica took 68 ms of CPU a second, of which
  adding words and keywords was about 11. That is 0.3% of four cores, and would have cost every search an indirection.
- **Fewer parts under writes.** Merging small segments sooner would save less than one part on average, and by arithmetic its
  rewrites cost about what that part does at 5,000 searches a second. It was not built.
- **A lower priority for merges.** It was not tried. The slots already keep them to a third of the cores.

## What is left

- The heap was 6.5 bytes a version once 10 M rows had been built and merged, but 15 to 44 meanwhile. A rewrite needs twelve bytes a doc
  for its order and its map, and sixteen more while it sorts a field into bands.
- The benchmark starts to time shoppers as soon as 100 bulk edits are open, while their 150,000 versions are still being sealed and merged. That was
  about a second of CPU on each node, and made a step of four seconds look 22 to 34% dearer. When it was over, the replica's threads took
  64 to 68 ms a second, against 54 to 58 before the edits.
