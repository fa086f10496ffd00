# Large statements beside small ones

## The problem

The stand-in's sessions are Tokio tasks, and Tokio cannot interrupt a task. A statement that had run for 10 ms had to leave one thread free,
but that rule applied only between two rows. Binding a statement, or computing one row, was a single step of any length.
On a quiet machine, 24 sessions that each computed on a value of 60 MB raised commit p99 from 6 ms to 1,627. A hundred sessions that never read
a result of 30 MB took the store to 8.4 GB, since only single statements had a limit on memory.

Afterwards the first attack gave 15 to 17 ms, and the second at most 2.9 GB, with a budget of 512 MiB.

## Threads: the options

| design | verdict |
|---|---|
| A thread for each session, as PostgreSQL has a process | Not built. The kernel could then interrupt anything, but every statement would cost a switch of threads, and heavy sessions would still have equal shares of the cores. |
| `spawn_blocking` around each large step | We had this for parsing and sorting. Each place needs owned inputs, an expression deep in a row cannot await, and the threads have neither a limit nor a low priority. |
| Classify a statement by its plan | Not built. The cost depends on the values, and a harmless `lower(name)` would be classed with the attack. |
| **Move the whole session between two runtimes** | Chosen (`sql/scheduling.rs`). A session is one boxed future, and its socket works from either runtime, so no other code knows where it runs. |

A session moves only where it awaits. For an expression that turns out to be large, the thread calls `block_in_place`, which gives its other tasks to a new thread,
and finishes that one turn with one of very few permits. It cannot lower its own priority, because an unprivileged thread can never raise it again, and Tokio would reuse it.

A background thread may be preempted while it holds a table's lock, and commits would then wait for it. So there are fewer such threads than cores.
With 48 sessions scanning the table that was being written, p99 was 12.7 ms, and 11.9 before the change.

## Memory

A node charges each request for what the allocator saw it allocate. That does not work for a whole session: its changes are freed by the link's
threads, so the count would only grow. Instead, each thing that a client can make large owns a charge (`sql/accounting.rs`). The allocator is still used
for parsed statements and plans, which are made in one step on one thread. The budget is the same type as a node's, so the largest holders are refused first.

## Operators' requests

All who ask for a cleanup share one round, as they already shared a survey for the status. The other endpoints have a token bucket each. A lock that lets one
operation run at a time would be simpler, but a `drain` that waits for the map's leader would then keep out the `vouch` that brings the leader back.

## What is left

A row of 3.5 MB is one entry in a shard's log and one in the database's, and commits wait behind both. Limiting the rate of such rows would not help p99 unless it
allowed only about one a second. They would have to be cut into pieces.

Beside PostgreSQL, the answers to searches now have threads of their own in the relay. That was done on reading the code, and has no measurement from a quiet machine before it.
The attack still raises p99 up to 7 times. A profile shows most of the time in the backends, and little in the relay.

## Wrong guesses

That a heavy session is one that uses more than a tenth of a core. With 48 scans on one thread each got a fiftieth, so none moved, and the median commit took 41 ms.
Time spent in the queue must not count as rest. Now a session that only yielded earns nothing, and any other wait earns at most half a millisecond.

That the figures from a busy machine were the system's. They said that long statements and large searches raised p99 8 to 120 times, and a flood of cleanups 15 times.
On a quiet machine the same code gave 2.0, 2.5 and 2.5. The attacks that really hurt were ones that the scenario did not have yet.

That the nodes' request threads delay Raft's, because both ask for the shortest time slices. Doubling the request threads' slices changed nothing:
over eleven attacks, p99 was 6.4 to 13.1 ms, and 6.7 to 14.7 without (one run each).

[check-runs.md](check-runs.md#hostile-clients) has the figures for every attack.
They were taken at f7cbfc2, without its call to `mi_thread_done`, which had just been found to slow every allocation (ca2d928 fixed that).
The figures from before the change are from one run of 37df13c, with attacks of 3 s.
