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

## What they do not show

These models found no bug. They check safety only, and nothing beyond these sizes: five members with two losses,
and a deletion, are covered only after an opening. The first model has its own plain replica, so it
checks the design and the rule, and `crates/engine/index` has a model test that holds the bitmaps to that rule.
Neither has log cuts, vouching, building an index or trimming the feed.

## Epochs

[The rule as built](epochs.md) differs from the design that was checked, so `tests/model/epochs` models the code: the four steps of a claim, enrolment, floors, adoption, the witnesses,
and a search's confirmation. It has a primary, a standby and a copy. It promises that no search confirms a deposed holder, that no two servers use an epoch of the same number, and that nothing below a floor
is lost silently. A restarted primary, a promoted standby and a copy must each be able to serve, and a voter must be able to rejoin while another is silent.

The product's record has strings and vectors, so the model has its own, and one test compares the two on every small record. A search is not a step: one begins whenever a holder is deposed, and may add up the voters' answers from any later states.

A *loss* gives a voter any prefix of its log, or none. *Crashes* are one clean restart of a voter and one entry that stays uncommitted. A *hint* is a map that a server saves unasked. Those marked * run with the tests.

| voters | the standby or the copy | claims | losses | also | states |
|---|---|---|---|---|---|
| 1 | enrolled | 2 | 1 | crashes, a hint | 124,482 * |
| 1 | is enrolled and dropped | 2 | 1 | a hint; with crashes | 19,460 *; 907,421 |
| 1; 3 | a copy is adopted | 2 | 0 | a raised floor | 16,469 *; 96,191 * |
| 3 | enrolled | 3 | 1 | | 57,110 * |
| 3 | enrolled | 2 | 1 | crashes; with a hint | 288,930 *; 1,280,257 |
| 3 | is enrolled and dropped | 2 | 1 | a hint; with crashes | 126,328 *; 12,020,326 |
| 3 | a copy is adopted | 2 | 1 | without and with a standby | 675,130 *; 5,283,935 |
| 3 | a copy takes the primary's address | 2 | 0 | a raised floor; with an adoption | 17,750 *; 3,625,538 |
| 3 | the same | 1 | 0 | a raised floor, an adoption | 131,754 * |
| 5 | enrolled | 2 | 1 | an uncommitted entry; crashes | 173,143 *; 1,380,654 |
| 5 | is enrolled and dropped | 1 | 1 | a hint | 26,621 * |
| 5 | a copy is adopted | 1 | 1 | | 122,303 * |
| 1, then 2, then 3 | enrolled | 1 | 1 | | 1,274,548 * |
| 3, then 2; then 1 | enrolled | 1 | 1 | | 34,671 *; 229,604 * |
| 2, then 1 | enrolled | 1 | 1 | without and with crashes | 9,361 *; 893,582 * |
| 1; 2; 3, one replaced | enrolled | 1 | 1 | | 70,023 *; 53,571 *; 2,353,250 * |
| 3, two replaced | enrolled | 1 | 0 | | 710,935 * |
| 1, then 2, then 3 | enrolled | 2 | 1 | | 123 million † |
| 3, then 2 | enrolled | 2 | 1 | a hint | 7 million † |
| 3, one replaced | enrolled | 1 | 1 | an uncommitted entry | 53 million † |

Those marked † were last run while the model asked for one more voter's copy during a move than the product does. That had also hidden why an attested map must have the latest voters.
Two replacements with a loss were stopped unfinished after three minutes, having found nothing.

**What it found.** Modelling the code turned up three wrong answers, each with one old disk and a change of voters. An only voter kept its old log if its witnesses' map listed a move.
That and [the other two](bugs/old-voter-forgets-a-move-of-the-map.md) are fixed. The model also reproduces two limits of the fault model.

**Can it fail?** Without any one of 20 safeguards a promise is broken, in 6 to 14 steps. Two more rules could be taken out with no violation, for three voters and one loss: step 1 of a claim, and asking the servers that the witnesses' own maps name.
An attested log already contains every witness's map. They may matter with two standbys, two losses, or when a map is founded.

**Wrong guesses.** Two violations were the model's own: it lacked the barrier before a change of voters, and it did not ask learners. We took a third for one, believing that a hint reaches the rejoin rule. It does not.

**Still only argued.** Raft is abstracted: a later round outranks an earlier one, even one that a rollback has hidden, so [an overwritten attested entry](bugs/attested-entry-was-overwritten.md) cannot show. A hearing and the end of a rejoin are one step.
Left out are a second loss, a second standby, a deposed primary that streams again, floors together with a voter's loss, an emptied server, folder ids, the stand-in's stores and their shared grant, the shards' fence, founding, refounding and vouching, and moves with five voters.
A recovery is shown to be reachable, and not to be certain.
