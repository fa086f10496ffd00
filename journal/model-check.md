# The model check

**The problem.** The simulations sample histories, and breaking the code by hand showed that they miss
most of the fine faults ([here](rejoin-rule.md) and [here](changing-members.md)). Scripted histories
catch those, but only the ones that we thought of. `tests/model` visits every history at a small size.

## Choices

- **Stateright, not TLA+.** The models call the real `Rejoin`, `Snapshot::sees` and `Horizon`, and run
  with `cargo test`. A specification in another language could drift from the code unnoticed.
- **Not the whole `Member`.** The `raft` crate's state can be neither cloned nor hashed, so Raft around
  the rule is modelled, with an exchange of messages as one step.
- **Two models, not one.** Visibility needs of Raft only that a stream has a durable prefix.
- **A search is not a step.** In every state the replica is asked about every snapshot that there has
  ever been, which is stronger and adds no states.

The first model of the rule did not finish three members and three terms in 30 s, and found the
counter-example for only 4 of its 11 guards in that time. Remembering what the rule does with each piece
of news, and taking members that are alike in one order only, brought it to what follows.

## What was explored

None of these breaks a promise. States are distinct ones, by 64-bit hash. The machine was shared and
very busy, so times are CPU seconds. Those marked * run with the tests.

**Commit, feed and cleanup.** Writers update, delete, roll back a command, commit or abort. Snapshots may
treat a commit as running. The replica may checkpoint, crash and clean up at any time.

| keys | writers | commands | open snapshots | horizons | database crashes | states | CPU s |
|---|---|---|---|---|---|---|---|
| 2 | 2 | 2 | 1 | 1 | 1 | 4,000,694 * | 17 |
| 2 | 2 | 3 | 1 | 1 | 0 | 14,999,224 | 73 |
| 1 | 3 | 3 | 1 | 1 | 1 | 51,642,258 | 269 |
| 2 | 2 | 2 | 2 | 2 | 1 | 60,922,382 | 338 |

**A restore** (`visibility/restores.rs`). The database is backed up once, and started three times, on either copy. Three writers commit at once or
at a reserved position, and the replica may checkpoint and crash. That is 2,832,188 states *. Each of its five guards is needed, in 5 to 7 steps.

**The rejoin rule.** A loss leaves any prefix of the log, or none. Every term also logs an entry.

| voters + learners | terms | proposals | changes | clean restarts | losses | states | CPU s |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 1 | 0 | 0 | 1 | 529,619 * | 2 |
| 3 | 2 | 1 | 0 | 1 | 1 | 948,983 * | 4 |
| 3 | 3 | 1 | 0 | 0 | 2, in turn | 1,440,914 | 6 |
| 3 | 3 | 1 | 0 | 1 | 1 | 22,319,630 | 97 |
| 5 | 2 | 0 | 0 | 0 | 1 | 4,569,273 | 27 |
| 4 | 3 | 0 | 2 | 0 | 0 | 971,957 * | 3 |
| 3 + 1 | 2 | 0 | 1 | 0 | 1 | 3,814,209 * | 26 |
| 3 + 1 | 2 | 0 | 2 | 0 | 1 | 49,472,180 | 324 |
| 3 + 1 | 3 | 0 | 1 | 0 | 1 | 207,919,842 | 1,149 |

Three larger runs were stopped unfinished, having found nothing: 3 + 1 with two changes and a deletion
after ten minutes, and five members with a proposal, or with two losses, after five.

The model has since gained [pledges](two-of-three.md#the-model), with three more guards.

## Can they fail?

Each guard is taken out in turn, and the checker must find a history that breaks a promise. It does for
all 12 of the first model, in 4 to 9 steps, and all 11 of the second.

Four of the 11 are found from the start. The other seven lie too deep for a quick search, so their
scopes begin with an opening of 5 to 12 steps that we wrote, and the checker finds the last 7 to 9. With
the guard in, everything after the same opening is safe:

| opening | guards | states with them in |
|---|---|---|
| two of five lose their disks | forgetting old promises; the second round | 565,544 and 525,799 |
| one of five forgets its vote | the recount | 467,262 |
| a move that one member misses | following reports; a deleted member knows why | 9,343,293 |
| a learner leads | asking learners; asking a pending membership | 2,597,274 |

## What it does not show

It found no bug. It checks safety only, and nothing beyond these sizes: five members with two losses,
and a deletion, are covered only after an opening. The first model has its own plain replica, so it
checks the design and the rule, and `crates/engine/index` has a model test that holds the bitmaps to that rule.
Neither has log cuts, vouching, building an index or trimming the feed.
