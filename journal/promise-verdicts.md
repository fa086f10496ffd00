# A verdict on each promise, before `86db9f1a`

This page judges the [138 promises](../tests/promises/README.md) that the project's requirements and documents made at commit `160fd60`, and the 33 exceptions that the documents made to them.
Figures that are only about speed are left out. **(weakened: X1)** points to the last section,
where each exception counts as a bug. "Refused" means 503 or 57014 for a search, and for a commit an error after which it has not happened.
A *group* is the stores, the map's voters, or the replicas of one shard.

**The verdicts are of commit `844f3c2c`.** Of the promises, 111 hold, 27 are broken, and 0 were not checked. Of the exceptions,
6 are gone and 27 are still made, many in a narrower form. The broken promises are B1, B3, B5, B8, R1, R2, R3, V1, T3, T5, I1, F2, F6, F15, D1, D2, D3, D4, O1, O3, O4, O10, L9, P1, P3, P8, P21.
The known issues, which the verdicts cite by the numbers that they had at `86db9f1a`, and the failed checks below describe the bugs behind them. A promise counts as broken if any variant of a known issue breaks it, even if no run met that.
The longest checks ran at `69cd1d7d`. The changes to the code since then concern only nodes that have joined, and the death of a postmaster.

"Holds" means only that the named checks found no violation, apart from any exception that is still made.

## How they were checked

Every member ran as its own process. Apart from `check-promises` and the tests of the known issues, the checks are kept outside this repository.

- A **script** reproduces one bug that was found at `160fd60`. Of the 170, 166 passed, seven of them as copies whose set-up was adapted, with no assertion changed.
  Two show known issue 4, and the table of failures explains the other two. At `ed53f07d` they were played again, and 167 passed.
- The **histories** record what clients send and get back while members are killed, paused, cut off, moved and given old, empty or damaged folders.
  The record is judged against the clients' own model, or beside PostgreSQL against SQL at the same snapshot. The *unusual SQL* searches from triggers, cursors, `RETURNING` and procedures, and writes through views, rules and cascades.
- The **restores** are runs of `check-promises --histories`. They put the database back to a backup or load it again under writes, and give members folders from any moment of any history.
  Only the commits that a restore discarded may be missing.
- A **report** keeps a REPEATABLE READ transaction, its token and a pin open for 20 minutes of writes, cleanups and faults. They must equal SQL throughout. The database's leader is spared until the transaction has ended.
- A **direct check** tries a few promises on a small cluster. Of the 15, 14 passed, and the other met known issue 9. At `ed53f07d` all passed.

Eight faults were planted in the checks themselves, and each was caught. The 25 scripts that were then in `tests/known-issues` all showed their bugs. Variants that have no script were not tried.

The seeds were new, from 660,000, and most runs had 60 s of faults. They ran on an overloaded machine, with their folders in memory, where an fsync takes no time.
Only [`check-promises`](../tests/promises/CHECKS.md) draws power cuts, failing disks and jumping clocks.

| check | runs | passed | faults | commits | answers |
|---|---|---|---|---|---|
| histories, stand-in | 9 | 9 | 57 | 5,396 | 67,539 |
| the same with double failures, damage and lost shards | 8 | 8 | 38 | 4,839 | 60,324 |
| histories, PostgreSQL | 10 | 10 | 141 | 15,757 | 61,229 |
| the same with unusual SQL and WAL | 10 | 9 | 139 | 15,161 | 59,275 |
| reports of 20 minutes, both databases | 2 | 2 | 200 | 83,486 | 17,108 |
| `check-promises`, stand-in | 8 | 8 | 191 | 9,035 | 86,779 |
| `check-promises --postgres` | 7 | 7 | 131 | 8,289 | 81,173 |
| restores, stand-in | 7 | 7 | 173 | 12,575 | 66,466 |
| restores, PostgreSQL | 7 | 7 | 166 | 14,375 | 79,303 |
| **all of those** | 68 | 67 | 1,236 | 168,913 | 579,196 |
| later, at `ed53f07d`, two seeds of each but the reports | 16 | 16 | 276 | 27,666 | 170,241 |
| later, at `1b18cd80`, one seed of each | 8 | 8 | 153 | 15,551 | 85,299 |
| last, at `844f3c2c`, one seed of each | 8 | 8 | 154 | 14,667 | 85,556 |
| earlier, at `c7cd9c77`, one seed of each but the reports | 8 | 8 | 142 | 12,893 | 79,564 |
| earlier, at `908c9610` | 54 | 53 | 939 | 122,571 | 371,521 |
| earlier, at `f207b460`, where the report of 20 minutes passed | 23 | 23 | 458 | 75,016 | 122,775 |
| earlier, at `a4424366` | 67 | 67 | 984 | 145,636 | 653,504 |
| earlier, at `83680a9c` | 79 | 78 | 1,200 | 184,307 | 852,932 |
| earlier, at `aad35721` | 143 | 142 | 1,131 | 313,087 | 588,417 |
| earlier, at `cb00b9cf` | 31 | 30 | 331 | 80,918 | 177,581 |
| earlier, at `d98525c7` | 10 | 9 | 129 | 31,614 | 90,362 |

**No run in that table was seen to lose a commit or give a wrong answer.** These checks failed. Each stall lasted until its run gave up, and no failed seed was played again.

| check | commit | what happened | promise |
|---|---|---|---|
| a history on PostgreSQL, seed 660,303 | `69cd1d7d` | The postmaster was killed while a backend that had committed a `TRUNCATE` waited for the relay, and that backend panicked. Every answer was right. `ed53f07d` [fixed that](bugs/postgres-panic-when-the-postmaster-died.md). | P10 |
| a direct check | `69cd1d7d` | Two nodes were killed in a cluster's first second. The leading store handed over to one that reached them no better, which ended the session. It recurred in 1 of 189 tries with a new cluster, and in none of 224 with one that had first been green. That is known issue 9. | F2 |
| 1 script, `sql_search_fails_during_rebuild` | `69cd1d7d` | A lone search in SQL got 42P01 in the 629th of a series of rebuilds. An instrumented copy met 8 such refusals, and 8 at `f207b460`. Each had outlasted the *next* rebuild too, which began after it was sent. There was none in 520 rebuilds that waited for earlier searches. So the script very probably blames the wrong rebuild; the failed run did not record the times. | none: it is X11 |
| 2 scripts | `69cd1d7d`, `ed53f07d` | Two intact stores of three waited for the third: known issue 4. | R1, F6 |
| 1 script | `69cd1d7d`, `ed53f07d` | It makes `dev` use the system's extension, which was of an earlier release, so the members refused each other. With the matching library in its place, it passed. | none |
| a history on the stand-in, seed 620,002 | `908c9610` | The only copy of a shard lost its disk, and the database rebuilt the index by itself. 102 searches at pins from before that got 404. The judge allows this only after a rebuild that a client has asked for, so the fault is the judge's. No answer was wrong. | none: it is X11 |
| a separate test, which is not in the table | `908c9610`, `f207b460` | **A shard stays red.** After a restore and then a move of the shard, two nodes of three came back with folders from before the restore. With every member up, the index was neither repaired nor rebuilt until an operator emptied the third node's folder. No answer was wrong. `8774f7c7` fixed that. | R4, O3 |
| the report of 20 minutes | `83680a9c` | The pin matched SQL for 20 minutes, and no check that is made during the run failed. The run was then killed at its time limit, probably while it judged its long record. So it has no figures, and was not checked for lost commits or stale answers. | none known |
| a direct check, which is not in the table | `83680a9c` | Every store had moved, one at a time. A node then came back empty, with the old addresses, and did not rejoin. The others served. | F15, D2, O3 |
| 2 restores | `aad35721`, `d98525c7` | The same, with an empty folder and with an older one. | F15, D2, O3 |
| 1 restore | `cb00b9cf` | All three stores moved at once, and the nodes were not told, so commits stopped. Later runs tell them, as [epochs.md](../docs/epochs.md#moving-the-database) says. | F15, O3 |

Two stalls that earlier checks had found did not come back: [a map without a leader](bugs/maps-of-several-histories-never-agreed.md), and [a shard that was neither repaired nor given up](bugs/stuck-replica-seemed-sound.md).
At `aad35721`, 30 new seeds of the faults that had caused them all passed. A fault that aims at the second stalled `78446d66` in one of 9 tries, and `aad35721` in none of 50. Both depend on timing, so that is no proof.

## B. Exactness and durability

- **B1** **(weakened: X1, X2, X3, X4, X5, X6)** → **Broken:** known issues 2 and 3. Otherwise: histories with both databases; its 16 scripts pass.
- **B2** → **Holds:** histories with both databases; its 3 scripts pass.
- **B3** → **Broken:** known issues 2 and 3, where deleted rows can be counted. Otherwise: histories with both databases; its 5 scripts pass.
- **B4** **(weakened: X7)** → **Holds:** `check-promises` saw no commit without a majority; its script passes. X7 is still made.
- **B5** **(weakened: X8, X9)** → **Broken:** known issue 1, where one crash is enough after the upgrade that it describes. Otherwise: no commit was lost and no answer wrong in the histories and restores; its script passes.
- **B6** → **Holds:** histories with both databases.
- **B7** **(weakened: X10, X11)** → **Holds:** histories, and the reports of 20 minutes with both databases. X10, X11 are still made.
- **B8** → **Broken:** known issues 2 and 3. Otherwise: histories with both databases; its 3 scripts pass.
- **B9** → **Holds:** in the histories, a last cleanup left nothing; its script passes.
- **B10** → **Holds:** histories with both databases; its 2 scripts pass.

## R. The robustness rule

- **R1** **(weakened: X12 to X17, where it costs service until an operator acts)** → **Broken:** known issues 4, 5 and 6, which cost service, and known issue 2, where a pause or a restart can let a wrong database answer. Otherwise: no kill, pause or cut gave a wrong answer; 12 of its 14 scripts pass.
- **R2** **(weakened: X8, X9, X18)** → **Broken:** known issues 1, 2 and 7. Otherwise: no commit was lost and no answer wrong in the histories and restores; its 7 scripts pass.
- **R3** **(weakened: X8, X9, X18, X19, X20)** → **Broken:** known issue 1. Otherwise: no commit was lost and no answer wrong in the histories and restores; its 6 scripts pass.
- **R4** **(weakened: X12, X13, X15, X21 to X26)** → **Holds:** lost shards and indexes were rebuilt with no operator; its 8 scripts pass. X12, X13, X15 and X23 to X26 are still made.

## V. Snapshots, tokens and pins

- **V1** → **Broken:** known issues 1 and 2. Otherwise: histories with both databases.
- **V2** → **Holds:** histories.
- **V3** → **Holds:** histories with both databases; its 3 scripts pass.
- **V4** → **Holds:** histories with both databases; its script passes.
- **V5** → **Holds:** histories with both databases.
- **V6** → **Holds:** histories.
- **V7** → **Holds:** a direct check with both databases.
- **V8** → **Holds:** histories with both databases.
- **V9** → **Holds:** histories.
- **V10** → **Holds:** histories with both databases; its script passes.
- **V11** **(weakened: X10)** → **Holds:** histories, and the stand-in's report of 20 minutes. X10 is still made.
- **V12** → **Holds:** histories.
- **V13** → **Holds:** histories.
- **V14** → **Holds:** histories. A lone search in SQL whose snapshot is older than a rebuild can still get 42P01: see X11.
- **V15** → **Holds:** a direct check of altered tokens and listed ids with each database.

## S. Searches

- **S1** → **Holds:** histories with both databases.
- **S2** → **Holds:** histories, and a direct check for sums of dates.
- **S3** → **Holds:** `check-promises` works scores out from its model.
- **S4** → **Holds:** histories that page through a sort by dates; its script passes.
- **S5** → **Holds:** histories; its script passes.
- **S6** → **Holds:** histories, for seven filters and seven kinds of aggregation; its 3 scripts pass.
- **S7** → **Holds:** histories.
- **S8** → **Holds:** a direct check of 22 requests with both databases.
- **S9** → **Holds:** a direct check with both databases.
- **S10** → **Holds:** no HTTP search in the histories outlasted its timeout by far; its 2 scripts pass.
- **S11** → **Holds:** histories.
- **S12** → **Holds:** its 4 scripts pass.

## T. Transactions on the stand-in

- **T1** → **Holds:** histories, for prepared statements, text, binary and `COPY`; its 2 scripts pass.
- **T2** → **Holds:** `check-promises`; its 2 scripts pass.
- **T3** → **Broken:** known issue 1, which can undo a commit that has happened. Otherwise: histories.
- **T4** → **Holds:** histories, in which clients hang up; its script passes.
- **T5** **(weakened: X5)** → **Broken:** known issue 2. Otherwise: histories, and a direct check.
- **T6** → **Holds:** `check-promises`.
- **T7** → **Holds:** its 9 scripts pass.
- **T8** → **Holds:** histories and `check-promises`, and a direct check that a commit of 500,000 rows was whole.
- **T9** → **Holds:** its 4 scripts pass.

## I. Indexes

- **I1** → **Broken:** known issue 8. On the stand-in, a build [waits](../crates/stand-in/README.md#indexes) while a writer that the previous build overtook sends its changes again, though not for that transaction to end. That is deliberate, so that builds cannot starve a commit. Beside a commit of 500,000 rows, one rebuild took 1.2 s, where earlier ones took under 0.1 s. Otherwise: histories, in which no build missed a change.
- **I2** → **Holds:** histories (a REPEATABLE READ builder is still refused if its older snapshot needs more memory than is free, or has a row that the index cannot hold); its script passes.
- **I3** → **Holds:** histories.
- **I4** **(weakens B7: X11)** → **Holds:** histories.
- **I5** → **Holds:** histories; its 2 scripts pass.
- **I6** → **Holds:** histories; its 3 scripts pass, though at `69cd1d7d` one appears to have met X11. In a direct check, a commit of 500,000 rows ended after 1.3 s while its index was rebuilt again and again.
- **I7** → **Holds:** histories.
- **I8** → **Holds:** histories; its script passes.

## F. Processes and the network

- **F1** → **Holds:** histories; its script passes.
- **F2** → **Broken:** known issue 9. Otherwise: histories.
- **F3** → **Holds:** histories; its script passes.
- **F4** → **Holds:** searches were exact or refused in the histories, and service resumed.
- **F5** → **Holds:** a direct check with both databases.
- **F6** **(weakened: X12)** → **Broken:** known issue 4. Otherwise: histories, and a direct check.
- **F7** **(weakened: X12, X20)** → **Holds:** histories, for kills of all, and `check-promises` for power cuts; its script passes. X12 is still made.
- **F8** **(weakened: X13, X14)** → **Holds:** histories, for groups of three and five; its 7 scripts pass. X13, X14 are still made.
- **F9** → **Holds:** histories.
- **F10** **(weakened: X16)** → **Holds:** histories with one link cut; its script passes.
- **F11** → **Holds:** `check-promises`, and a direct check that allows 15 s.
- **F12** **(weakened: X17)** → **Holds:** `check-promises` does not judge how soon. In a direct check, leadership that was lost through broken links did not move back. X17 is still made.
- **F13** → **Holds:** a direct check.
- **F14** → **Holds:** its script passes.
- **F15** → **Broken:** known issues 4 and 5. Otherwise: histories, for nodes and for stores that move; its 5 scripts pass.
- **F16** → **Holds:** no commit was lost and no answer wrong in the histories and restores; its 2 scripts pass.

## D. Disks

- **D1** **(weakened: X9)** → **Broken:** known issue 1, for one store's old folder during an upgrade. Otherwise: no commit was lost and no answer wrong in the histories and restores; its 2 scripts pass.
- **D2** → **Broken:** known issue 5, for an emptied node, and known issue 1, for one store's old folder during an upgrade. Otherwise: no commit was lost and no answer wrong in the histories and restores; its 5 scripts pass.
- **D3** **(weakened: X21)** → **Broken:** known issue 7, where the index is rebuilt although the third replica is intact. Otherwise: lost shards and indexes were rebuilt with no operator; its 2 scripts pass.
- **D4** **(weakened: X1, X19)** → **Broken:** known issue 4, for a damaged checkpoint while another store has a folder from before a restore. Otherwise: no answer was wrong with damaged files under load; its 7 scripts pass.
- **D5** → **Holds:** no answer was wrong with files flipped, zeroed, cut or deleted under load; its 2 scripts pass.
- **D6** → **Holds:** its 2 scripts pass.
- **D7** → **Holds:** `check-promises`, with disks that are full or fail every sync; it cannot see a retry.
- **D8** **(weakened: X22)** → **Holds:** lost shards and indexes were rebuilt with no operator; its 3 scripts pass.
- **D9** → **Holds:** its script passes.
- **D10** **(weakened: X24)** → **Holds:** no commit was lost and no answer wrong in the histories and restores; its 2 scripts pass. X24 is still made.
- **D11** → **Holds:** its script passes.

## O. Operating

- **O1** → **Broken:** known issue 1, where health can be green although a store lacks commits. Otherwise: histories; its script passes.
- **O2** → **Holds:** histories; its script passes. Health is also red while searches wait for a locked catalogue, as in known issue 6.
- **O3** → **Broken:** known issues 2, 4 and 5, and the stalls that simulations met once. Otherwise: histories; its 8 scripts pass.
- **O4** → **Broken:** known issue 4, where a store that has moved back is still called down. Otherwise: `check-promises` and direct checks, for members that are down, slow, cut off or short of space.
- **O5** → **Holds:** histories.
- **O6** → **Holds:** histories; its script passes.
- **O7** → **Holds:** histories.
- **O8** **(weakened: X14)** → **Holds:** histories; its 3 scripts pass. X14 is still made.
- **O9** → **Holds:** histories for zones, and a direct check for balance.
- **O10** → **Broken:** known issue 5, for an empty folder after all the stores have moved. Otherwise: histories; its script passes.
- **O11** **(weakened: X23)** → **Holds:** histories; its script passes. X23 is still made.
- **O12** **(weakened: X23)** → **Holds:** histories. X23 is still made.
- **O13** **(weakened: X21)** → **Holds:** histories; its 3 scripts pass.
- **O14** → **Holds:** a direct check across a restart of all, which also measures the rate of copies.
- **O15** **(weakened: X25)** → **Holds:** a direct check, in which a node with a low disk got nothing. A copy to a paused node was cancelled early, so the limit of five minutes was not reached. X25 is still made.
- **O16** **(weakened: X18)** → **Holds:** histories. X18 is still made.
- **O17** **(weakened: X16)** → **Holds:** in the histories, a last cleanup left nothing; its script passes.
- **O18** → **Holds:** in the histories, a last cleanup left nothing; its script passes.
- **O19** → **Holds:** its 2 scripts pass.
- **O20** → **Holds:** its script passes.
- **O21** → **Holds:** its script passes, once the system's extension is of the same release.

## L. Bounds and overload

- **L1** **(weakened: X27)** → **Holds:** floods of searches in the histories crashed nothing; its 5 scripts pass. X27 is still made.
- **L2** → **Holds:** not measured again, and the documented bound now also counts `--segment-memory`, `--change-memory`, unsent replies and one step of work on each core; its 6 scripts pass.
- **L3** **(weakened: X28)** → **Holds:** its 8 scripts pass. X28 is still made.
- **L4** → **Holds:** its 4 scripts pass.
- **L5** **(weakened: X27)** → **Holds:** a direct check of commits beside floods of searches and of operators' requests. X27 is still made.
- **L6** → **Holds:** a direct check of the logs with a node and a store down, but not of tails, of copies, or with a whole shard down; its script passes, for the feed.
- **L7** → **Holds:** a direct check.
- **L8** → **Holds:** direct checks of pins, `keep_alive`, tokens, tables and sessions, and a script for replicas.
- **L9** → **Broken:** known issue 6, for the lock table. Otherwise: its 7 scripts pass, and a large commit ended while its index was rebuilt again and again.
- **L10** → **Holds:** its script passes.

## P. With PostgreSQL

- **P1** **(weakened: X2, X3, X4, X7, X10)** → **Broken:** known issues 2 and 3. Otherwise: PostgreSQL histories, also with unusual SQL; its 12 scripts pass.
- **P2** **(weakened: X3, X4)** → **Holds:** PostgreSQL histories, also with unusual SQL; its 3 scripts pass. X4 is still made.
- **P3** → **Broken:** known issue 3, for a restore that is not noticed. Otherwise: PostgreSQL histories.
- **P4** **(weakens R4: X26)** → **Holds:** its script passes.
- **P5** → **Holds:** PostgreSQL histories, and `check-promises` for power cuts.
- **P6** → **Holds:** PostgreSQL histories.
- **P7** → **Holds:** PostgreSQL histories.
- **P8** **(weakened: X4)** → **Broken:** known issues 2 and 3. Otherwise: restores of PostgreSQL; its 3 scripts pass.
- **P9** → **Holds:** PostgreSQL histories; its script passes.
- **P10** → **Holds:** PostgreSQL histories; its script passes. One history met a panic at `69cd1d7d`, which `ed53f07d` fixed. A relay that is itself stopped [can hold up the server](../docs/limits.md#availability).
- **P11** → **Holds:** a direct check.
- **P12** **(weakened: X29)** → **Holds:** its 5 scripts pass. X29 is still made.
- **P13** **(weakened: X30)** → **Holds:** a direct check that calls every function with hostile arguments as an ordinary role, which is no proof. X30 is still made.
- **P14** → **Holds:** a direct check of 23 refusals, which are not all of them; its 3 scripts pass.
- **P15** → **Holds:** its script passes. Searches can fail meanwhile, as in known issue 6, but commits go on.
- **P16** → **Holds:** PostgreSQL histories; its 2 scripts pass.
- **P17** → **Holds:** PostgreSQL histories; its script passes.
- **P18** → **Holds:** its 2 scripts pass.
- **P19** → **Holds:** its 2 scripts pass.
- **P20** → **Holds:** its script passes.
- **P21** → **Broken:** known issue 3, for a restore that is not noticed. Otherwise: restores of PostgreSQL; its 3 scripts pass.
- **P22** → **Holds:** its script passes.

## X. Where a document makes an exception

Wrong answers:

- **X1** (B1) A disk that returns wrong bytes without an error "can give a wrong answer"; so can a write through another program's mapping, or one just before a search ends. (failures.md) → **Gone:** every byte is verified after it comes from the disk, and its 4 scripts pass. Bytes that change in memory or in swap are still not detected.
- **X2** (B1) On PostgreSQL, with a primary key's B-tree damaged from outside, "a delete of one of the two can remove the other from the index". The README adds "expect more". (limits.md) → **Still made** in part: the README says "expect more". Such a delete now makes the index stale, and its 2 scripts pass.
- **X3** (B1) On PostgreSQL, a role that may set `track_counts` can make a search miss a row, and "might commit a wrong index". (limits.md) → **Gone:** the counting cannot be switched off, and its 2 scripts pass.
- **X4** (B1) On PostgreSQL, a superuser's edits of files or catalogues are not noticed, and a copy of a stopped server "cannot be told from the original". (postgres.md) → **Still made** for a superuser's edits, and for the copies of known issue 3. A copy at another address now gets its own cluster id.
- **X5** (B1) On a deposed store, a write's count of changed rows "may be out of date", though its commit then fails. (sql.md) → **Still made** in sql.md. Not reproduced.
- **X6** (B1) Some searches that the database could answer are refused: under SERIALIZABLE, in a parallel worker, or at a snapshot from before the relay started. (postgres.md) → **Still made** in postgres.md.

Durability:

- **X7** (B4) On PostgreSQL, a prepared transaction whose file is missing or damaged, or that is committed without the library, commits without its index changes; the indexes become stale. (postgres.md) → **Still made** in postgres.md. Not reproduced.
- **X8** (B5, R2, R3) If two stores come back with empty or older folders, "acknowledged commits may be lost, and nothing may say so". (failures.md) → **Still made** for a rollback by snapshots of the disks, which is known issue 1. With empty folders or copies the stores now wait and say why, in its 2 scripts.
- **X9** (B5, R2, R3) Old disks must be a minority of every set of replicas that a group has ever had; two from before a move "cannot tell that the group has moved on". (limits.md) → **Still made** in limits.md, though its script passes.
- **X10** (B7, V11) On PostgreSQL, pins and tokens end whenever the relay does, and so at any restart, or when any role fills the lock table. (postgres.md; limits.md) → **Still made** for a restart of the relay. A full lock table no longer ends the relay, and its script passes.
- **X11** (B7) A rebuild, and on PostgreSQL a `TRUNCATE` or rewrite, takes the index away from pins and transactions that are still open. (failures.md; postgres.md) → **Still made** in failures.md. An automatic rebuild does the same.
- **X18** (R2, R3) After `vouch`, or after one of two damaged logs is moved away, acknowledged commits "can be lost for good, with no warning". (operations.md; failures.md) → **Still made** for `vouch`. After two damaged logs the stores now wait for `accept-loss`, and its script passes.
- **X19** (R3) The log is not scrubbed; damage to its last two seconds is taken for a crash; the only store with a damaged log needs a backup. (failures.md) → **Still made** in part: for a log that is cut short or zeroed to its end, and for the only store. Its script passes.
- **X20** (R3) A page lost from the middle of the Raft log in a power cut "could leave a log that will not open". (limits.md) → **Gone:** no document makes it, and its script passes. limits.md says that half-written blocks were not tested.

Waiting for an operator, where a failure should cost only time, or where the missing data could be recomputed:

- **X12** (R1, R4) Members that restart together, or two that fail together of which one returns, wait for all the others or for `vouch`, though a majority is up. This holds for shards and the map too. (failures.md; limits.md) → **Still made** for the stores, which 1 of its 3 scripts shows. Shards and the map now go on, with the database as their witness.
- **X13** (R1, R4) With one member down, a second that restarts before the promises are given stops the group. So does a second failure after one member has been silent for 10 s, even when the first is back. (limits.md; failures.md) → **Still made** for the stores, which 1 of its 3 scripts shows. Shards and the map now go on.
- **X14** (R1, O8) Two that restart together during a move wait for the new replica too, and after a move that was given up "may wait for a replica that is gone". (limits.md; promises.md) → **Still made** in part: if two of the nodes in a move are silent when a third restarts. Its scripts pass.
- **X15** (R1, R4) A new cluster, or one whose nodes' folders were all lost, waits for every member in the roster. (operations.md; failures.md) → **Still made** in operations.md.
- **X16** (R1) At a node that has lost only its links with the database, opening or closing a pin times out, and `cleanup` waits for it. (limits.md) → **Gone:** such a node's pins, lease and feed go through another node, and its script passes.
- **X17** (R1) Packet loss, a link that is slow only for large messages, and a slow CPU "may go unnoticed". A client at a paused member must give up by itself. (limits.md) → **Still made** in limits.md. Not reproduced.
- **X21** (R4) A shard that has lost two of three nodes, or two disks while the third was behind, "is not rebuilt by itself"; commits to its table are refused until an operator rebuilds. (limits.md; failures.md) → **Gone:** such an index is marked as stale and rebuilt, and its 3 scripts pass. For nodes that are down, that begins only after `--replace-after`, and needs a majority of the map.
- **X22** (R4) If every copy of a shard, or every node's folder, is lost, searches and commits are refused until an operator rebuilds. (failures.md) → **Gone:** the index is rebuilt with no operator, in its 2 scripts and in the histories.
- **X23** (R4) `drain` and `remove` wait for ever for a shard that has no majority. (limits.md) → **Still made** in limits.md. Not reproduced.
- **X24** (R4) If most of the map's logs are lost, the only node's log or map is damaged, both identity files are gone, or the database was restored, an operator must empty folders and rebuild. (failures.md) → **Still made** for the identity files. A map with no usable copy is now made again. An only node's indexes are rebuilt, a restored database uses its nodes as they are, and its 2 scripts pass.
- **X25** (R4) A copy that is interrupted, or that outlasts four million commits, starts again, perhaps for ever; a stalled one blocks its shard's other moves for five minutes. (limits.md) → **Still made** in limits.md. Not reproduced.
- **X26** (R4) On PostgreSQL a stale index, as after any failover, stays refused until an operator rebuilds it. (postgres.md) → **Still made** for a failover, a restore or a lost slot. An index that the cluster has lost is rebuilt automatically, and its script passes.
- **X31** (R4) The database can make a million generations between two restarts, and on PostgreSQL each `TRUNCATE` makes one; the relay must then be restarted. (limits.md) → **Still made** in part: the limit stays, but the relay now restarts by itself, and its script passes.
- **X32** (R4) On PostgreSQL, "while the relay cannot run, its slot keeps WAL", and the advice is `max_slot_wal_keep_size`. (postgres.md) → **Still made** in part: while the library is not loaded, the settings are incomplete or the relay hangs. Its 3 scripts pass.

Overload and security:

- **X27** (L1) One client can have other clients' small searches refused, use up all sessions, pins, tables or replicas, or hold up all commits for 18 s with a large commit that also does DDL. (limits.md) → **Still made** in limits.md, for small searches, sessions, pins and tables, though its 3 scripts pass.
- **X28** (L3) A store's memory can pass `--session-memory` "by gigabytes"; row locks and tokens are not counted. (limits.md; failures.md) → **Still made** for one step of work, of up to 1 GiB. Row locks and tokens are now counted, and its 5 scripts pass.
- **X29** (security) Nothing is encrypted or authenticated. Anybody who reaches an HTTP port can read every indexed row and run operators' commands, and at a peer port can stop the cluster. (README; limits.md; postgres.md) → **Still made** for the clients' connections, which are not encrypted. Members and clients now need credentials, the members' traffic is encrypted, and its 11 scripts pass.
- **X30** (security) Any PostgreSQL role can stop commits to indexed tables by filling the lock table, and make searches fail by queueing for a lock on `snapdex.indexes`. (README; limits.md) → **Still made** in part: with the lock table full, a stopped relay may not start, and searches fail if an indexed table changes. Its 2 scripts pass.
- **X33** (L1) On PostgreSQL, all transactions share 64 MiB of tokens, and each is sure of only 16. (postgres.md) → **Still made** in part: 128 MiB are shared, and one role can take only half. Its script passes.
