//! The bounds that are checked. Member 0 is the first leader. With four machines, member 3 is the one that
//! joins.
//!
//! Some safeguards matter only after twenty steps, which is too deep for a quick search. Their tests start
//! with a fixed sequence of actions, and the checker explores the rest. The same bounds must pass with the
//! safeguard enabled.
//!
//! The ignored tests explore larger bounds. They are off because most take minutes and gigabytes. Run them with
//! `--ignored` after any change to who may vote. journal/model-check.md has the states and times of those that
//! were measured.

use super::ProtocolSafeguard::*;
use super::group::Action::{self, *};
use super::member::MemberSet;
use super::{KEPT, LATEST_KEPT, ModelBounds, NO_CONFLICT, ONE_LEADER};
use crate::{breaks, holds};

const NOBODY: MemberSet = MemberSet::EMPTY;

fn three() -> ModelBounds {
    ModelBounds { voters: 3, terms: 2, proposals: 1, losses: 1, ..ModelBounds::default() }
}

fn five(losses: u8, opening: &'static [Action]) -> ModelBounds {
    ModelBounds { voters: 5, losses, opening, ..three() }
}

fn three_and_a_learner() -> ModelBounds {
    ModelBounds { learners: 1, proposals: 0, changes: 1, ..three() }
}

fn two_and_a_learner() -> ModelBounds {
    ModelBounds { voters: 2, learners: 1, changes: 1, ..three() }
}

fn three_and_a_spare(terms: u8, changes: u8, opening: &'static [Action]) -> ModelBounds {
    ModelBounds { spares: 1, terms, proposals: 0, changes, opening, ..three() }
}

/// 1 acknowledges an entry and loses it. 2 reports, and then gets the entry. The leader's disk goes.
fn two_losses(hears: bool) -> ModelBounds {
    const HEARS: &[Action] = &[
        Propose(0),
        Replicate(0, 1),
        RollBack(1, 1),
        HearOfRestart(0, 1),
        AskReport(1, 2),
        Replicate(0, 2),
        Commit(0),
        RollBack(0, 1),
        AskReport(1, 3),
        AskReport(1, 4),
    ];
    const DOES_NOT: &[Action] = &[
        Propose(0),
        Replicate(0, 1),
        RollBack(1, 1),
        AskReport(1, 2),
        Replicate(0, 2),
        Commit(0),
        RollBack(0, 1),
        AskReport(1, 3),
        AskReport(1, 4),
    ];
    five(2, if hears { HEARS } else { DOES_NOT })
}

/// 2 votes for 1, forgets, and asks the old leader and others.
fn a_forgotten_vote() -> ModelBounds {
    five(1, &[Stand(1), AskVote(1, 2), RollBack(2, 1), AskReport(2, 0), AskReport(2, 3)])
}

/// 3 becomes a voter, and 2 hears nothing of it.
fn a_move_that_one_misses() -> ModelBounds {
    three_and_a_spare(
        2,
        3,
        &[
            AddLearner(0, 3),
            Replicate(0, 1),
            Commit(0),
            Promote(0, 3),
            Replicate(0, 1),
            Replicate(0, 3),
            Commit(0),
            Remove(0, 1),
            Replicate(0, 3),
            Commit(0),
        ],
    )
}

/// 3 leads under a promotion that only it and 0 have.
fn a_learner_leads() -> ModelBounds {
    three_and_a_spare(
        3,
        2,
        &[
            AddLearner(0, 3),
            Replicate(0, 1),
            Commit(0),
            Promote(0, 3),
            Replicate(0, 3),
            Stand(3),
            AskVote(3, 0),
            AskVote(3, 1),
            Recount(3, 0),
            Recount(3, 1),
            Win(3),
            Replicate(3, 0),
        ],
    )
}

fn three_that_pair() -> ModelBounds {
    ModelBounds { promises: 1, ..three() }
}

/// 1 gives a pairing promise to 0, restarts, and rejoins on the word of 0 alone.
fn a_pairing_promise_outlives_a_boot() -> ModelBounds {
    const OPENING: &[Action] = &[PromiseTo(1, 0, NOBODY), Restart(1, 1), AskReport(1, 0)];
    ModelBounds { terms: 3, restarts: 1, opening: OPENING, ..three_that_pair() }
}

/// 0 gives a pairing promise to 1, and goes on leading them and the learner 3.
fn a_paired_leader_with_a_learner(terms: u8, changes: u8) -> ModelBounds {
    const OPENING: &[Action] = &[PromiseTo(0, 1, NOBODY)];
    ModelBounds { terms, changes, promises: 1, opening: OPENING, ..three_and_a_learner() }
}

/// 2 is removed under the pairing promise of the leader, or of its follower. The learner may follow.
fn a_replacement(is_by_leader: bool) -> ModelBounds {
    const LEADER: &[Action] = &[PromiseTo(0, 1, NOBODY), Remove(0, 2)];
    const FOLLOWER: &[Action] = &[PromiseTo(1, 0, NOBODY), Remove(0, 2)];
    let opening = if is_by_leader { LEADER } else { FOLLOWER };
    ModelBounds { changes: 2, promises: 1, opening, ..three_and_a_learner() }
}

/// 1 gives a pairing promise to 0, which promotes 3. 2 removes 0, and 1 restarts and rejoins without it.
fn a_promotion_under_a_pairing_promise() -> ModelBounds {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY),
        Promote(0, 3),
        Replicate(0, 2),
        Replicate(0, 3),
        Commit(0),
        Stand(2),
        AskVote(2, 0),
        AskVote(2, 3),
        Recount(2, 0),
        Recount(2, 3),
        Win(2),
        Replicate(2, 0),
        Replicate(2, 3),
        Commit(2),
        Remove(2, 0),
        Replicate(2, 3),
        Commit(2),
        Restart(1, 2),
        AskReport(1, 2),
        AskReport(1, 3),
    ];
    let bounds =
        ModelBounds { terms: 3, learners: 1, changes: 2, restarts: 1, ..three_that_pair() };
    ModelBounds { opening: OPENING, ..bounds }
}

/// Of four voters, 1 or the leader has the other and 2 as its partners, and one holds its promise.
fn four_that_pair(is_by_leader: bool) -> ModelBounds {
    const LEADER: &[Action] = &[PromiseTo(0, 1, NOBODY.with(2))];
    const FOLLOWER: &[Action] = &[PromiseTo(1, 0, NOBODY.with(2))];
    let opening = if is_by_leader { LEADER } else { FOLLOWER };
    ModelBounds { voters: 4, promises: 2, opening, ..three() }
}

/// Of five, 1 has the partners 0 and 2, and only 2 holds its promise. It helps 0 to commit, and forgets.
fn one_partner_of_two_holds_a_promise() -> ModelBounds {
    const OPENING: &[Action] = &[
        Replicate(0, 1),
        PromiseTo(1, 2, NOBODY.with(0)),
        Propose(0),
        Replicate(0, 1),
        Replicate(0, 3),
        Commit(0),
        RollBack(1, 1),
        AskReport(1, 2),
    ];
    ModelBounds { promises: 1, ..five(1, OPENING) }
}

/// Of five, 0 and 2 hold promises from 1, which may have helped 0 to commit. It loses its disk.
fn two_partners_of_five() -> ModelBounds {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY.with(2)),
        PromiseTo(1, 2, NOBODY.with(0)),
        Propose(0),
        Replicate(0, 1),
        Replicate(0, 3),
        RollBack(1, 0),
        AskReport(1, 2),
    ];
    ModelBounds { promises: 2, ..five(1, OPENING) }
}

fn saving(scope: ModelBounds) -> ModelBounds {
    ModelBounds { saves_promises: true, ..scope }
}

/// 0 and 1 have promised each other, and 0 stops.
fn a_partner_stops() -> ModelBounds {
    const OPENING: &[Action] = &[PromiseTo(1, 0, NOBODY), PromiseTo(0, 1, NOBODY), Restart(0, 1)];
    ModelBounds { terms: 3, promises: 2, restarts: 1, opening: OPENING, ..three() }
}

/// 0 holds the promise of 1, and stops when it has begun to remove 2.
fn a_partner_stops_during_a_replacement() -> ModelBounds {
    const OPENING: &[Action] =
        &[PromiseTo(1, 0, NOBODY), Remove(0, 2), Replicate(0, 1), Restart(0, 3)];
    saving(ModelBounds { restarts: 1, changes: 1, opening: OPENING, ..a_replacement(false) })
}

/// 0 and 2 hold promises from 1, which helps 0 to commit. 2 stops, and 1 loses its disk and asks them.
fn one_of_two_partners_stops(voters: u8) -> ModelBounds {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY.with(2)),
        PromiseTo(1, 2, NOBODY.with(0)),
        Propose(0),
        Replicate(0, 1),
        Replicate(0, 3),
        Commit(0),
        Restart(2, 1),
        RollBack(1, 1),
        AskReport(1, 0),
        AskReport(1, 2),
    ];
    saving(ModelBounds { voters, promises: 2, restarts: 1, opening: OPENING, ..three() })
}

/// 0 is rolled back to a disk with a promise that it had released. Later 1 may lose its disk too.
fn a_stale_promise() -> ModelBounds {
    const OPENING: &[Action] =
        &[PromiseTo(1, 0, NOBODY), DropPromise(0), RollBackToPromise(0, 1, 0)];
    saving(ModelBounds { terms: 3, losses: 2, opening: OPENING, ..three_that_pair() })
}

fn three_that_compare() -> ModelBounds {
    ModelBounds { terms: 3, compares: true, ..three() }
}

/// The disk that 1 keeps has a term of its own, which is the second or the third.
fn a_restore(is_ahead: bool) -> ModelBounds {
    const LEVEL: &[Action] =
        &[Stand(1), AskVote(1, 0), Win(1), Replicate(1, 0), Commit(1), Propose(1), Restore(1)];
    const AHEAD: &[Action] = &[Stand(1), Stand(1), AskVote(1, 0), Win(1), Restore(1)];
    let opening = if is_ahead { AHEAD } else { LEVEL };
    ModelBounds { terms: 4, losses: 0, compares: true, is_restored: true, opening, ..three() }
}

fn a_rollback() -> ModelBounds {
    ModelBounds { terms: 3, lacks_commits: true, ..a_restore(false) }
}

fn a_rollback_that_some_know_of() -> ModelBounds {
    ModelBounds { terms: 3, notes_loss: true, ..a_restore(false) }
}

/// The new history makes two proposals, of which the one with this number notes the loss.
fn a_rollback_that_each_learns_of(note: usize) -> ModelBounds {
    ModelBounds { terms: 3, proposals: 2, loss_note: Some(note), ..a_restore(false) }
}

fn a_restore_of_two() -> ModelBounds {
    ModelBounds { voters: 2, restarts: 1, ..a_restore(false) }
}

/// After a restore, 0 and 1 commit without 2, whose log then agrees with both histories.
fn a_partner_before_the_fork() -> ModelBounds {
    const OPENING: &[Action] = &[
        Stand(1),
        Stand(1),
        AskVote(1, 0),
        Win(1),
        Restore(1),
        AskReport(0, 1),
        AskReport(0, 2),
        AskReport(1, 0),
        AskReport(1, 2),
        AskReport(2, 0),
        AskReport(2, 1),
        Stand(0),
        AskVote(0, 1),
        Win(0),
        Replicate(0, 1),
        Commit(0),
        Propose(0),
        Replicate(0, 1),
        Commit(0),
    ];
    ModelBounds { proposals: 2, promises: 1, opening: OPENING, ..a_restore(true) }
}

/// Going on without a member uses up a term.
fn witnessed(scope: ModelBounds) -> ModelBounds {
    ModelBounds { terms: scope.terms + 1, timeouts: 1, compares: true, ..scope }
}

/// 1 breaks its pairing promise to 0, commits with 2, and forgets that.
fn a_broken_promise() -> ModelBounds {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY),
        BreakPromise(1),
        Stand(1),
        AskVote(1, 2),
        Win(1),
        Replicate(1, 2),
        Commit(1),
        Propose(1),
        Replicate(1, 2),
        Commit(1),
        RollBack(1, 1),
    ];
    witnessed(ModelBounds { terms: 3, proposals: 2, opening: OPENING, ..three_that_pair() })
}

/// 1 forgets a proposal and goes on with 2, while 0 commits it and still holds the promise of 1.
fn a_partner_left_out() -> ModelBounds {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY),
        Propose(0),
        Replicate(0, 1),
        RollBack(1, 1),
        TimeOut(1, NOBODY.with(2)),
        AskReport(1, 2),
        Attest(1),
        Commit(0),
        Stand(1),
        AskVote(1, 2),
        Win(1),
    ];
    let bounds = ModelBounds { terms: 4, proposals: 2, restarts: 1, ..three_that_pair() };
    ModelBounds { timeouts: 2, opening: OPENING, ..witnessed(bounds) }
}

/// 3 replaces 2, which hears nothing of it, and 1 forgets it. The witness relies on no entry of that.
fn a_forgotten_move() -> ModelBounds {
    const OPENING: &[Action] = &[
        AddLearner(0, 3),
        Replicate(0, 1),
        Commit(0),
        Replicate(0, 3),
        Replicate(0, 1),
        Promote(0, 3),
        Replicate(0, 1),
        Replicate(0, 3),
        Commit(0),
        Replicate(0, 1),
        Replicate(0, 3),
        Remove(0, 2),
        Replicate(0, 3),
        Commit(0),
        RollBack(1, 1),
    ];
    witnessed(ModelBounds { proposals: 1, ..three_and_a_spare(2, 3, OPENING) })
}

/// 1 acknowledges a proposal, as may others, and forgets it.
fn a_forgotten_proposal() -> ModelBounds {
    const OPENING: &[Action] = &[Propose(0), Replicate(0, 1), RollBack(1, 1)];
    witnessed(ModelBounds { proposals: 2, opening: OPENING, ..three() })
}

/// 1 votes for 2, which may win, and forgets that. It then hears from 0 alone.
fn a_forgotten_vote_with_a_witness() -> ModelBounds {
    const OPENING: &[Action] =
        &[Replicate(0, 1), Stand(2), AskVote(2, 1), RollBack(1, 1), TimeOut(1, NOBODY.with(0))];
    witnessed(ModelBounds { proposals: 2, opening: OPENING, ..three() })
}

/// The leader may commit a proposal with 1 and 2. Then 1 forgets it, and leaves the leader out.
fn a_member_left_out(voters: u8) -> ModelBounds {
    const FOUR: &[Action] = &[
        Propose(0),
        Replicate(0, 1),
        Replicate(0, 2),
        RollBack(1, 1),
        TimeOut(1, NOBODY.with(2).with(3)),
    ];
    const FIVE: &[Action] = &[
        Propose(0),
        Replicate(0, 1),
        Replicate(0, 2),
        Commit(0),
        RollBack(1, 1),
        TimeOut(1, NOBODY.with(3).with(4)),
        AskReport(1, 3),
        AskReport(1, 4),
        Attest(1),
    ];
    let (proposals, opening) = if voters == 4 { (2, FOUR) } else { (1, FIVE) };
    witnessed(ModelBounds { voters, proposals, opening, ..three() })
}

/// 1 helps to promote 3, forgets that, and leaves the leader out.
fn a_member_left_out_during_a_move() -> ModelBounds {
    const OPENING: &[Action] = &[
        Promote(0, 3),
        Replicate(0, 1),
        Replicate(0, 3),
        Commit(0),
        RollBack(1, 2),
        TimeOut(1, NOBODY.with(2).with(3)),
        AskReport(1, 2),
        AskReport(1, 3),
        Attest(1),
    ];
    witnessed(ModelBounds { proposals: 1, opening: OPENING, ..three_and_a_learner() })
}

/// 1 forgets that 3 was made a learner, and commits with 2. But 3 has taken the log of 0.
fn a_learner_of_an_abandoned_history() -> ModelBounds {
    const OPENING: &[Action] = &[
        AddLearner(0, 3),
        Replicate(0, 1),
        Commit(0),
        RollBack(1, 1),
        TimeOut(1, NOBODY.with(2).with(3)),
        AskReport(1, 2),
        AskReport(1, 3),
        Attest(1),
        Replicate(0, 3),
        Stand(1),
        AskVote(1, 2),
        Win(1),
        Replicate(1, 2),
        Commit(1),
        Propose(1),
        Replicate(1, 2),
        Commit(1),
    ];
    witnessed(ModelBounds { proposals: 2, ..three_and_a_spare(2, 1, OPENING) })
}

/// The group grows from 0 alone to three voters. 1 forgets a proposal of 0, and commits another with 2.
fn a_former_only_voter_left_out() -> ModelBounds {
    const OPENING: &[Action] = &[
        Promote(0, 1),
        Replicate(0, 1),
        Commit(0),
        Replicate(0, 2),
        Replicate(0, 1),
        Promote(0, 2),
        Replicate(0, 1),
        Replicate(0, 2),
        Commit(0),
        Replicate(0, 1),
        Replicate(0, 2),
        Propose(0),
        Replicate(0, 1),
        RollBack(1, 5),
        TimeOut(1, NOBODY.with(2)),
        AskReport(1, 2),
        Attest(1),
        Commit(0),
        Stand(1),
        AskVote(1, 2),
        Win(1),
        Replicate(1, 2),
        Commit(1),
        Propose(1),
        Replicate(1, 2),
        Commit(1),
    ];
    let bounds = ModelBounds { voters: 1, learners: 2, changes: 2, proposals: 3, ..three() };
    witnessed(ModelBounds { opening: OPENING, ..bounds })
}

/// 1 helps to remove 2, forgets that, and commits with 2. The learner has answered, and knows of nothing.
fn a_forgotten_removal() -> ModelBounds {
    const OPENING: &[Action] = &[
        Replicate(0, 1),
        Remove(0, 2),
        Replicate(0, 1),
        Commit(0),
        Replicate(0, 1),
        RollBack(1, 2),
        TimeOut(1, NOBODY.with(2).with(3)),
        AskReport(1, 2),
        AskReport(1, 3),
        Attest(1),
        Stand(1),
        AskVote(1, 2),
        Win(1),
        Replicate(1, 2),
        Commit(1),
        Propose(1),
        Replicate(1, 2),
        Commit(1),
    ];
    witnessed(ModelBounds { proposals: 1, changes: 2, opening: OPENING, ..three_and_a_learner() })
}

/// 1 breaks its pairing promise to 2, helps to replace 2 with the learner, and forgets that.
fn a_partner_removed_unawares() -> ModelBounds {
    const OPENING: &[Action] = &[
        Replicate(0, 1),
        PromiseTo(1, 2, NOBODY),
        BreakPromise(1),
        Remove(0, 2),
        Replicate(0, 1),
        Commit(0),
        Replicate(0, 3),
        Replicate(0, 1),
        Promote(0, 3),
        Replicate(0, 3),
        Commit(0),
        RollBack(1, 2),
        AskReport(1, 2),
        AskReport(1, 3),
        Attest(1),
        Propose(0),
        Replicate(0, 3),
        Commit(0),
    ];
    ModelBounds { promises: 1, opening: OPENING, ..a_forgotten_removal() }
}

fn four_that_shrink() -> ModelBounds {
    ModelBounds { voters: 4, terms: 3, changes: 2, ..ModelBounds::default() }
}

#[test]
fn three_members_lose_nothing() {
    holds(ModelBounds { terms: 3, ..three() });
    holds(ModelBounds { restarts: 1, ..three() });
}

#[test]
fn nor_does_a_group_that_changes() {
    holds(four_that_shrink());
    holds(three_and_a_learner());
    holds(two_and_a_learner());
}

#[test]
fn nor_do_two_members_that_pair_up() {
    holds(ModelBounds { promises: 2, ..three() });
    holds(a_pairing_promise_outlives_a_boot());
}

#[test]
fn nor_does_a_restored_group_that_meets_an_abandoned_disk() {
    holds(ModelBounds { terms: 3, ..a_restore(false) });
    holds(a_restore(true));
    holds(a_restore_of_two());
    holds(a_partner_before_the_fork());
    holds(three_that_compare());
}

#[test]
fn nor_does_a_rolled_back_group_that_meets_its_latest_disk() {
    holds(a_rollback());
    holds(a_rollback_that_some_know_of());
}

#[test]
fn nor_does_one_in_which_a_member_gives_way_before_it_has_heard_of_the_loss() {
    holds(a_rollback_that_each_learns_of(1));
    holds(a_rollback_that_each_learns_of(2));
}

#[test]
fn nor_is_anything_lost_that_a_witness_relies_on() {
    holds(a_forgotten_proposal());
    holds(a_broken_promise());
    holds(a_forgotten_vote_with_a_witness());
    holds(a_learner_of_an_abandoned_history());
    holds(a_former_only_voter_left_out());
    holds(a_forgotten_removal());
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_is_it_when_a_partner_was_left_out() {
    holds(a_partner_left_out());
}

#[test]
fn every_guard_is_needed() {
    for (scope, guard, promise) in [
        (three(), Suspicion, KEPT),
        (three(), Floor, ONE_LEADER),
        (three(), Bar, KEPT),
        (two_losses(true), Forgetting, KEPT),
        (two_losses(false), SecondRound, KEPT),
        (a_forgotten_vote(), Recounting, KEPT),
        (a_move_that_one_misses(), FollowingReports, KEPT),
        (ModelBounds { deletions: 1, ..a_move_that_one_misses() }, KnowingWhy, KEPT),
        (a_learner_leads(), FollowingPending, KEPT),
        (a_learner_leads(), AskingLearners, KEPT),
        (four_that_shrink(), OwnEntryFirst, KEPT),
        (two_and_a_learner(), PromotionFirst, KEPT),
        (three_that_pair(), KeepingPromise, KEPT),
        (a_pairing_promise_outlives_a_boot(), InheritingPromise, KEPT),
        (three_that_pair(), PromisedBounds, KEPT),
        (a_partner_before_the_fork(), PromisedHistory, KEPT),
        (one_partner_of_two_holds_a_promise(), AllPartners, KEPT),
        (a_promotion_under_a_pairing_promise(), EndingPromise, KEPT),
        (a_forgotten_proposal(), Attestation, KEPT),
        (a_broken_promise(), Attestation, KEPT),
        (a_forgotten_move(), WitnessedMembers, KEPT),
        (a_learner_of_an_abandoned_history(), VotersDecide, KEPT),
        (a_former_only_voter_left_out(), SeveralDecide, KEPT),
        (a_forgotten_removal(), Barrier, KEPT),
        (a_restore(true), ComparingHistories, KEPT),
        (ModelBounds { terms: 3, ..a_restore(false) }, TermNonces, KEPT),
        (three_that_compare(), FirstEntryCommitted, NO_CONFLICT),
        (a_rollback(), SoundHistoriesDecide, LATEST_KEPT),
        (a_rollback(), NeededEntries, KEPT),
        (a_rollback_that_some_know_of(), CoveredCommits, LATEST_KEPT),
        (a_rollback_that_each_learns_of(1), SupersededPeerAhead, KEPT),
    ] {
        breaks(scope.without(guard), promise);
    }
}

#[test]
#[ignore = "takes a minute"]
fn the_openings_are_harmless_with_every_guard_in() {
    let deleting = ModelBounds { deletions: 1, ..a_move_that_one_misses() };
    for scope in
        [two_losses(true), two_losses(false), a_forgotten_vote(), deleting, a_learner_leads()]
    {
        holds(scope);
    }
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn larger_groups_and_longer_histories_lose_nothing() {
    let unchanging = ModelBounds { terms: 3, ..three() };
    holds(ModelBounds { losses: 2, ..unchanging });
    holds(ModelBounds { restarts: 1, ..unchanging });
    holds(ModelBounds { terms: 3, opening: &[], ..a_restore(false) });
    holds(ModelBounds { voters: 5, proposals: 0, ..three() });
    holds(ModelBounds { changes: 2, ..three_and_a_learner() });
    holds(ModelBounds { terms: 3, ..three_and_a_learner() });
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn longer_histories_with_pairing_promises_lose_nothing() {
    holds(ModelBounds { terms: 3, ..three_that_pair() });
    holds(ModelBounds { restarts: 1, promises: 2, ..three() });
    holds(ModelBounds { promises: 1, ..three_and_a_spare(2, 2, &[]) });
    holds(a_paired_leader_with_a_learner(2, 1));
    holds(ModelBounds { promises: 1, ..three_and_a_learner() });
    holds(a_paired_leader_with_a_learner(2, 2));
    holds(a_paired_leader_with_a_learner(3, 1));
    holds(ModelBounds { terms: 3, losses: 2, ..three_that_pair() });
    holds(ModelBounds { terms: 3, promises: 2, ..three() });
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_do_pairing_promises_in_groups_of_any_size_or_during_a_replacement() {
    holds(ModelBounds { voters: 2, terms: 3, restarts: 1, ..three() });
    holds(ModelBounds { voters: 2, spares: 1, changes: 2, ..three() });
    holds(a_promotion_under_a_pairing_promise());
    holds(one_partner_of_two_holds_a_promise());
    holds(two_partners_of_five());
    for is_by_leader in [true, false] {
        holds(a_replacement(is_by_leader));
        holds(four_that_pair(is_by_leader));
    }
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_is_it_in_longer_histories() {
    holds(witnessed(ModelBounds { voters: 2, proposals: 2, ..three() }));
    holds(a_forgotten_move());
    holds(witnessed(ModelBounds { proposals: 2, ..three() }));
    holds(witnessed(ModelBounds { losses: 0, restarts: 1, ..three() }));
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_is_it_in_larger_groups() {
    holds(a_member_left_out(4));
    holds(a_member_left_out(5));
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_is_it_when_a_partner_was_removed() {
    holds(a_partner_removed_unawares());
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn nor_is_it_during_a_move() {
    holds(a_member_left_out_during_a_move());
}

/// So stores do not save their promises, although that would let two go on after a power cut.
#[test]
fn saved_promises_lose_a_commit_once_an_operator_has_vouched() {
    const OPENING: &[Action] = &[
        PromiseTo(1, 0, NOBODY),
        PromiseTo(0, 1, NOBODY),
        Restart(0, 1),
        Vouch(1),
        Stand(1),
        AskVote(1, 2),
        Win(1),
        Replicate(1, 2),
        Commit(1),
    ];
    breaks(saving(ModelBounds { may_vouch: true, opening: OPENING, ..a_partner_stops() }), KEPT);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn neither_saved_promises_nor_vouching_lose_anything_alone() {
    holds(ModelBounds { may_vouch: true, ..a_partner_stops() });
    holds(saving(a_partner_stops()));
    holds(a_stale_promise());
    breaks(a_stale_promise().without(SpendingSavedPromise), KEPT);
    holds(a_partner_stops_during_a_replacement());
    holds(one_of_two_partners_stops(4));
    holds(one_of_two_partners_stops(5));
}
