# An intact majority of a shard or of the map waited for an operator

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Commits stopped until `snapdex vouch` after two nodes crashed and one returned (`two_nodes_crash_and_one_returns`, `a_majority_that_restarts_waits_for_the_rest`),
after one was paused and another then died (`a_pause_and_later_a_crash_stop_commits`), after a move was given up (`given_up_move_and_vouch_is_refused`), and beside a
member that abstained with an uncommitted entry (`full_disk_holds_up_an_intact_majority`).

**Cause.** Two of three cannot tell "both are intact" from "the third committed with one of us, which was then rolled back". The rejoin rule asked nobody else.

**Fix.** The database is a witness, which is the fourth way in `consensus/member/rejoin.rs`. A replica attests that its state and its log, committed or not, reach the marks of every commit up to a fresh
snapshot. A voter of the map attests that it has what the stores' copies have. Silent members may then be left out, and the attested entry is part of `min_log`, so no disk that lacks it gets a vote.
The marks come from the feed, so this also works after the database has restarted. In such a group a promise to a silent partner is simply broken, and in return counts only with an attestation.

The model found a hole in the first version. A forgotten vote had elected the silent member, which later overwrote what the old leader had committed since. Going on without a member now forces an election.
The simulation then found that a member which took that new term just as it was removed kept its move from ending, so placement disregards the term of a recovering member.

**Test.** `lost_majorities` in the suite, and `witness` in the consensus simulation. Both also show that an old or empty disk and a lagging one still wait. The model has the safeguards `Attestation` and `WitnessedMembers`.
With a lost disk it checks that nothing which the witness relies on is lost, and without one that nothing committed is. Its groups of four and five, and its moves, start from fixed openings.

**Cost.** A node's restart under a promise now needs the database to have a leader, and takes an election. With a rolled-back disk *and* a silent member, an entry that the database did not rely on yet may be lost where the group used to wait.
That includes a batch which the silent leader acknowledges to the link after the attestation, and the model leaves those out. The link then sends it again, or the index is rebuilt, as after two lost disks. No answer depends on it.
Reports have two more fields, and the stores answer one more request.
