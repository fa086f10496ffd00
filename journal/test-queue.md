# One queue for all the tests

## The problem

`tests/run` took about 37 minutes on 32 cores, and about every second run failed in some test that passed by itself. Cargo runs one test program at a time, with a thread for each core.
So the suite had 32 clusters at once, whose members missed their heartbeats, while the scenarios were held to eight and left the machine idle. PostgreSQL 16 to 18 and the scripts of known issues came afterwards.

## The options

| option | outcome |
|---|---|
| Fewer threads for each program | The load of a test ranges from a tenth of a core to ten, so no one number suits them. Not tried. |
| nextest | It gives each test a process, but its weights are fixed, and a run has one environment, where we need five. Not tried. |
| A queue that starts a test when few threads are runnable | Chosen. It also backs off when a host takes cores away. |

The same tests run as before, in the same sets for a real disk and for each version of PostgreSQL. The scripts that are expected to fail have only their own command, so the release build is gone. Earlier releases are built once for each user.

## What we got wrong

- **With the longest tests first, all of them started at once,** because their load comes only after their set-up. The load reached 280, and [a node passed its memory limit](bugs/late-governor-let-a-node-pass-its-limit.md). A long test now counts as four busy cores for its first seconds.
- **The count of runnable threads overstates the load.** At 45 of them on 32 cores, the machine was still 30% idle. We suspect the threads that the scheduler leaves on its queues after they have gone to sleep. Idle time is no better as a measure: it stayed at 18% with 130 runnable threads, while the host took a quarter of the cores.
- **The benchmark's tests cannot share the machine freely.** Their members are pinned to cores and get a fixed rate, so at a load of 350 three of them met refusals. They now go first, four at a time, beside only short tests.
- One test needed the old relay to end before it had saved its catalogues, and failed when a slow machine gave it the time. It now prevents the saving.

Two failures of the old runner were not reproduced under load: `differential::postgres_one_shard` in 12 runs, and the scenario `an_open_build_behind_a_lock` in 36. Their logs were not kept.
