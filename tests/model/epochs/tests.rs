//! The scopes that are explored, a violation for each safeguard, and the limits of the fault model.

use super::voters::NodeSet;
use super::{Budget, FRESH, IN_TURN, NO_LOSS, ONE_HOLDER, ONE_PRIMARY, Safeguard, Scope};
use crate::{breaks, holds};

const ONE: &[NodeSet] = &[0b1];
const THREE: &[NodeSet] = &[0b111];
const FIVE: &[NodeSet] = &[0b11111];
const GROWING: &[NodeSet] = &[0b1, 0b11, 0b111];
const ONE_REMOVED: &[NodeSet] = &[0b111, 0b11];
const ONE_LEFT: &[NodeSet] = &[0b11, 0b1];
const SHRINKING: &[NodeSet] = &[0b111, 0b11, 0b1];
const ONLY_ONE_REPLACED: &[NodeSet] = &[0b1, 0b10];
const ONE_OF_TWO_REPLACED: &[NodeSet] = &[0b11, 0b101];
const ONE_REPLACED: &[NodeSet] = &[0b111, 0b1011];
const TWO_REPLACED: &[NodeSet] = &[0b111, 0b1011, 0b11001];

/// The standby is enrolled. It may be promoted and the primary may restart, and one disk is lost.
fn failover(memberships: &[NodeSet], claims: u8) -> Scope {
    Scope::new(memberships, true, Budget { claims, losses: 1, ..Budget::default() })
}

/// The same, but the standby has yet to be enrolled, and may be forgotten again.
fn enrolment(memberships: &[NodeSet], claims: u8) -> Scope {
    let budget = Budget { claims, losses: 1, enrolments: 2, hints: 1, ..Budget::default() };
    Scope::new(memberships, false, budget)
}

/// A copy of the primary runs at another address, and may be adopted. One disk is lost.
fn adoption(memberships: &[NodeSet], claims: u8) -> Scope {
    let budget = Budget { claims, losses: 1, copies: 1, adoptions: 1, ..Budget::default() };
    Scope::new(memberships, false, budget)
}

/// The old disk is a copy of the primary, which may take its address while it raises its floor.
fn displacement(memberships: &[NodeSet], claims: u8) -> Scope {
    let budget = Budget { claims, raises: 1, copies: 1, displacements: 1, ..Budget::default() };
    Scope::new(memberships, true, budget)
}

/// There are two standbys, and each may be promoted at any time.
fn two_standbys(memberships: &[NodeSet], claims: u8) -> Scope {
    Scope { has_second_standby: true, ..failover(memberships, claims) }.with(|it| it.hints = 1)
}

/// The standby may be marked as absent, and may return.
fn absence(memberships: &[NodeSet], claims: u8) -> Scope {
    failover(memberships, claims).with(|it| it.absences = 1)
}

impl Scope {
    fn with(mut self, change: impl FnOnce(&mut Budget)) -> Scope {
        change(&mut self.budget);
        self
    }

    /// A voter may also restart with its disk intact, and an entry may stay uncommitted.
    fn with_crashes(self) -> Scope {
        self.with(|it| (it.restarts, it.uncommitted) = (1, 1))
    }
}

#[test]
fn one_voter_follows_one_server() {
    holds(failover(ONE, 2).with_crashes().with(|it| it.hints = 1));
    holds(enrolment(ONE, 2));
    holds(adoption(ONE, 2).with(|it| (it.losses, it.raises) = (0, 1)));
}

#[test]
fn three_voters_follow_one_server() {
    holds(failover(THREE, 2).with_crashes());
    holds(failover(THREE, 3));
    holds(enrolment(THREE, 2));
}

#[test]
fn five_voters_follow_one_server() {
    holds(failover(FIVE, 2).with(|it| it.uncommitted = 1));
    holds(enrolment(FIVE, 1));
    holds(adoption(FIVE, 1));
}

#[test]
fn a_standby_stays_enrolled_through_a_failover() {
    holds(two_standbys(ONE, 2));
    holds(two_standbys(THREE, 2));
    let retrying = || two_standbys(THREE, 3).with(|it| it.losses = 0);
    holds(retrying());
    breaks(retrying().without(Safeguard::SucceedsOnlyPredecessor), IN_TURN);
}

#[test]
fn neither_of_two_failovers_loses_commits_silently() {
    let committing = || two_standbys(THREE, 2).with(|it| (it.losses, it.raises) = (0, 1));
    holds(committing());
    breaks(committing().without(Safeguard::ReportsLoss), NO_LOSS);
}

#[test]
fn a_standby_stays_enrolled_through_an_absence() {
    holds(absence(THREE, 2));
    holds(absence(THREE, 1).with(|it| it.uncommitted = 1));
    holds(absence(FIVE, 1).with(|it| it.hints = 1));
    breaks(absence(THREE, 1).with(|it| it.hints = 1).without(Safeguard::ReturnIsSaved), FRESH);
}

#[test]
fn an_adoption_outlasts_an_old_disk() {
    holds(adoption(THREE, 2));
}

#[test]
fn a_copy_needs_the_floor_or_an_operator() {
    holds(displacement(THREE, 2));
    holds(displacement(THREE, 1).with(|it| it.adoptions = 1));
    holds(adoption(THREE, 2).with(|it| (it.losses, it.raises) = (0, 1)));
}

#[test]
fn voters_that_move_follow_one_server() {
    for memberships in [GROWING, ONE_REMOVED, ONE_OF_TWO_REPLACED, ONE_REPLACED] {
        holds(failover(memberships, 1));
    }
    holds(failover(TWO_REPLACED, 1).with(|it| it.losses = 0));
}

#[test]
fn voters_that_shrink_to_one_follow_one_server() {
    for memberships in [ONE_LEFT, SHRINKING, ONLY_ONE_REPLACED] {
        holds(failover(memberships, 1));
    }
    holds(failover(ONE_LEFT, 1).with_crashes());
}

#[test]
#[ignore = "takes minutes"]
fn wider_scopes_follow_one_server() {
    holds(failover(THREE, 2).with_crashes().with(|it| it.hints = 1));
    holds(absence(THREE, 1).with_crashes().with(|it| it.hints = 1));
    holds(enrolment(ONE, 2).with_crashes());
    holds(enrolment(THREE, 2).with_crashes());
    holds(failover(FIVE, 2).with_crashes());
    holds(displacement(THREE, 2).with(|it| it.adoptions = 1));
    holds(failover(THREE, 2).with(|it| (it.copies, it.adoptions) = (1, 1)));
}

#[test]
#[ignore = "takes minutes"]
fn wider_scopes_with_moves_follow_one_server() {
    holds(failover(ONE_REPLACED, 1).with(|it| it.uncommitted = 1));
    holds(failover(ONE_REMOVED, 2).with(|it| it.hints = 1));
    holds(failover(GROWING, 2));
}

#[test]
#[ignore = "takes minutes"]
fn three_voters_that_shrink_to_one_follow_one_server() {
    holds(failover(SHRINKING, 2).with(|it| it.hints = 1));
}

#[test]
#[ignore = "takes minutes"]
fn wider_scopes_with_fewer_voters_follow_one_server() {
    holds(failover(ONE_LEFT, 2).with(|it| it.hints = 1));
    holds(enrolment(ONE_LEFT, 1));
    holds(adoption(ONE_REMOVED, 1));
    holds(failover(ONLY_ONE_REPLACED, 1).with_crashes());
}

#[test]
fn each_safeguard_of_a_grant_is_needed() {
    breaks(displacement(THREE, 1).without(Safeguard::CheckFloor), NO_LOSS);
    breaks(displacement(THREE, 1).without(Safeguard::CompareAndSwap), NO_LOSS);
    for promise in [FRESH, ONE_HOLDER] {
        breaks(failover(THREE, 2).without(Safeguard::SaveGrant), promise);
        breaks(failover(THREE, 2).without(Safeguard::CommitAfterGrant), promise);
    }
    breaks(enrolment(THREE, 1).without(Safeguard::FloorAfterSaving), FRESH);
    breaks(adoption(THREE, 1).without(Safeguard::AllSaveAdoption), FRESH);
}

#[test]
fn each_safeguard_of_a_restarted_voter_is_needed() {
    for memberships in [THREE, FIVE] {
        breaks(failover(memberships, 1).without(Safeguard::Rejoin), FRESH);
        breaks(failover(memberships, 1).without(Safeguard::StandbysTestify), FRESH);
    }
    breaks(adoption(THREE, 1).without(Safeguard::MajorityOfCopies), FRESH);
    breaks(failover(ONE, 1).without(Safeguard::OnlyVoterAsks), FRESH);
    breaks(failover(ONE, 1).without(Safeguard::OnlyVoterDropsLog), FRESH);
    breaks(failover(GROWING, 1).without(Safeguard::OnlyVoterDropsLogInMove), FRESH);
}

#[test]
fn each_safeguard_of_a_move_is_needed() {
    breaks(failover(ONE_REPLACED, 1).without(Safeguard::HolderSavesMove), FRESH);
    breaks(failover(ONE_REMOVED, 1).without(Safeguard::HolderSavesMembers), FRESH);
    breaks(failover(ONE_REPLACED, 1).without(Safeguard::AttestsLatestVoters), FRESH);
    breaks(failover(ONE_LEFT, 1).without(Safeguard::NewLeaderAsks), FRESH);
}

#[test]
fn each_safeguard_of_a_search_is_needed() {
    for memberships in [THREE, FIVE] {
        breaks(failover(memberships, 1).without(Safeguard::HalfRoundedUp), FRESH);
        breaks(failover(memberships, 1).without(Safeguard::SilentUntilRejoined), FRESH);
    }
    let moving = || failover(TWO_REPLACED, 1).with(|it| it.losses = 0);
    breaks(moving().without(Safeguard::NoStampInMove), FRESH);
    breaks(moving().without(Safeguard::VotersSince), FRESH);
}

#[test]
fn each_safeguard_of_a_commit_is_needed() {
    breaks(adoption(THREE, 1).without(Safeguard::ConfirmsWhenAlone), ONE_PRIMARY);
    breaks(failover(THREE, 1).without(Safeguard::ConfirmsAfterCommit), ONE_PRIMARY);
}

/// The product gives these wrong answers too. `docs/epochs.md` lists them.
#[test]
fn the_limits_of_the_fault_model_revive_a_deposed_server() {
    // A voter's disk goes back, and so does the only server that knew better.
    breaks(enrolment(THREE, 1).with(|it| (it.copies, it.displacements) = (1, 1)), FRESH);
    // The whole map goes back to before an adoption.
    breaks(adoption(ONE, 1), FRESH);
    // It goes back to when the successor was absent.
    breaks(absence(ONE, 1).with(|it| it.hints = 1), FRESH);
}
