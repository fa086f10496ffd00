# The Raft library, and one log for all groups

**The problem.** A node holds 30 or more Raft groups, which together take about 15,000 small entries
a second, and 1 MB entries while an index is built. Every fresh search asks the database's leader to
confirm that it leads. And we need a rule that no library has: a restarted member's disk is not to
be trusted ([rejoin-rule.md](rejoin-rule.md)).

All figures come from a shared 32-core machine with a load average of 30 to 50, so they are rough.
Three members of each group run in one process. A *writer* proposes 300 bytes and waits. Runs last
four seconds, and two figures in a cell are two runs. Ours come from
`crates/cluster/consensus/examples/load.rs`.

## `raft` against `openraft`

The two sides are not alike, and the difference mostly favours `openraft`. It (0.10.0-alpha.37, the
version that its in-memory store asks for) ran with that store and with direct calls for a network,
in a throwaway program of 25 lines that was not kept. `raft` 0.7 ran as this whole crate, with
loopback TCP and the real log on a RAM disk. Against that, `openraft`'s store keeps entries as JSON.

| | `openraft`, no I/O | `raft`, sockets and log |
|---|---|---|
| 60 groups, 1 writer each: commits a second | 78,000; 79,000 | 56,000; 74,000 |
| the same: CPU a commit, all three members | 77; 74 µs | 61; 60 µs |
| 60 groups, 8 writers each: commits a second | 171,000; 184,000 | 276,000; 267,000 |
| the same: CPU a commit | 27; 28 µs | 16; 17 µs |
| 600 idle groups for 10 s, start included: CPU, memory | 9.5 s, 328 MB | 1.2 s, 27 MB |

Either is fast enough. We chose `raft` before measuring, for its shape: it has no I/O and no tasks,
so one thread serves every group, a seeded simulation runs the real code, and the rejoin rule can
stand between the network and the library. The idle cost turned out to be the one large difference.
`openraft` was never run with a disk, a network or a fault. Its 0.10.2 has options for pre-vote and
for logs that go backwards; we saw their names and did not try them.

What `raft` cost us, found by reading its source:

- It panics on much that a peer can send: a commit index or an acknowledgement beyond the log, an
  append after "term 0" at a real index. Its messages never travel; `wire.rs` has our own.
- Its election timer uses the thread's random numbers, so we keep the timers.
- Its ReadIndex rides on heartbeats, and each reply frees a slot of flow control. We poll instead.
- Before standing it reads every unapplied entry, without limit. We tell it that all is applied,
  which will need care once entries can change the membership.
- Its build runs a bundled `protoc`, which exists for Linux and for x86 macOS. On an ARM Mac, `PROTOC`
  must name a version 3. We built only on x86 Linux.

## One log against a log for each group

The second column gives each group its own log, and with it its own threads and connections, so it
overstates the cost of the logs alone. Both are the same code (`load 1 60 …`, `load 60 60 …`).

| 60 groups on a real disk | one log | a log each |
|---|---|---|
| 1 writer each: commits a second | 17,400; 26,200 | 7,000; 9,900 |
| the same: median commit | 2.7; 2.1 ms | 8.6; 5.6 ms |
| the same: CPU a commit | 111; 81 µs | 886; 743 µs |
| 8 writers each: commits a second | 156,000; 145,000 | 41,000; 36,000 |
| the same: median commit | 2.8; 3.0 ms | 11.7; 13.2 ms |
| 1 writer each: fsyncs a commit, all three members | 0.19 | 3.6 |

The fsyncs were counted under `strace`, which slowed the first by half and the second fortyfold, and
the counts include starting up. More of the shared log:

| | commits a second | median commit | confirmation: median, p99 |
|---|---|---|---|
| 1 writer each | 26,200 | 2.1 ms | 0.29, 1.5 ms |
| 8 writers each, every fsync delayed 100 ms by `strace` | 2,480 | 203 ms | 1.7, 8.0 ms |
| 2 writers each, 1 MB entries | 300 | 461 ms | 0.27, 3.8 ms (worst 130) |
| 3 groups, 2 writers each, 8 MB entries | 23 | 241 ms | 0.07, 46 ms (worst 308) |

None of these caused an election. The worst confirmations are probably those that share a thread and
a connection with large entries; on a slow network, that is where to look first.

The log is `raft-engine` 0.4.2. We did not write another to compare. Its traps:

- Entries that were cut come back after a restart, if a purge had moved them. We cut again on
  loading; the test in `disk/tests.rs` fails without that.
- So do entries that were *overwritten*, if a purge had moved them and all that replaced them have
  since been cut. We reset a log that is cut to nothing. The same test had passed by the luck of its
  seed: it failed on 5 of 60 runs with other seeds and purge thresholds, and on none of 600 after.
  Groups kept 16 MiB of slack then. Now [every idle log](giving-space-back.md) is cut to nothing.
- A failed fsync is a panic in the writing thread. We catch it and stop the process (tried by
  injecting `EIO`).
- Read, not run: `sync()` does nothing, because an empty batch returns early; reading one entry
  reads its whole batch, so we keep batches small; a read can race with a purge, so we retry.
