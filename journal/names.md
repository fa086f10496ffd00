# Names that a newcomer can guess

An outside reader who knew Lucene, PostgreSQL and Raft could not guess 91 of our 192 terms, and was misled by 31 more. We renamed most types and modules, grouped the crates, and rewrote
the comments. `git show 15ecc4aa:journal/old-names.md` prints the old and new names.

## The test

Sixty names are drawn at random from all 2,545 modules, structs, enums and traits, tests and benchmark included. A reader who has seen no code, documents or glossary is given each name with its
module path, and explains it in one sentence. We mark the answers against the code, and count one as wrong if it gets the purpose wrong. The goal is 54.

| | right | misread |
|---|---|---|
| after the first pass, which went crate by crate | 51 | `cli::client`, `ProvisionalHits`, `simulation::pairing`, `runtime`, `CapturedCounts`, `Feed`, `UndoLogFile`, `BatchCompletion`, `ReduceContext` |
| after a second pass, with a new draw and a new reader | 55, or 54 if one doubtful answer is counted as wrong | `relay::disk_space`, `TimeSliceGuard`, `disk`, `CpuComparison`, `cli::retry` |

These are the only two draws that were made. With 60 names the standard error is about 2.3, so the second result is near the goal and not safely above it.

**A wrong guess.** We thought that plain words would be enough. But a reader misreads a plain name that leaves out what is distinctive: `ProvisionalHits` was taken to be about visibility, when it is about scores.
The second pass listed every name beside its first sentence of documentation, and asked only what the name alone suggests. It changed about 210 more.

## What else it showed

- Two lists of metric kinds were `matches!` expressions, so a new metric would have compiled and given wrong answers. They are now exhaustive matches.
- A test of `sql/scheduling.rs` that was read for the rename turned out to depend on luck, because of [a real bug](bugs-found.md).
- Replacing words as text damaged eleven comments, and rewording two messages broke the tests that quote them.
- The oracle now shares `FieldType::printed_scale` with the engine. That is one file fewer for a new field type, but comparing the two can no longer find a mistake in that function.

| source files to change for a new | before | after |
|---|---|---|
| query that filters | 11 | 6 |
| bucket aggregation | 15 | 6, or 9 with a collector of its own |
| numeric field type over an existing SQL type | 21 | 4; a new SQL type needs about five more |

Somebody who had not seen the code added a metric from [the guide](../CONTRIBUTING.md) alone. It compiled at once and passed. They found six gaps in the guide, which are mended.

## What is left

Comments and local names in the tests and the benchmark still use some of the old words. The crates `runtime` and `disk` were both taken for layers that abstract the operating system for the simulation.
