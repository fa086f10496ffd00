use super::*;
use crate::member::{ExclusivePartnerPromise, LogCondition, RejoinRole};

const LAST: LogId = LogId { term: 4, index: 10 };

/// The membership of entry `index`, in which the members with these ids vote.
fn settled(index: u64, voters: &[u64]) -> KnownMembership {
    let voters = voters.iter().copied().map(MemberId).collect();
    KnownMembership {
        settled: Membership { index, term: 1, voters, learners: vec![] },
        pending: None,
    }
}

fn report(round: u64, known_membership: &KnownMembership) -> RejoinReport {
    let known_membership = known_membership.clone();
    RejoinReport {
        round,
        term: 5,
        last: LAST,
        role: RejoinRole::Follower,
        is_voter: true,
        known_membership,
        promise: None,
        condition: LogCondition::Whole,
        is_abstaining: false,
        attestation: None,
    }
}

fn promise_to(partners: &[u64], last: LogId) -> ExclusivePartnerPromise {
    let partners = partners.iter().copied().map(MemberId).collect();
    ExclusivePartnerPromise { id: 1, term: last.term, last, partners }
}

/// Member 1, which has been heard by `peers`.
fn recovering(known_membership: &KnownMembership, peers: &[u64]) -> RejoinState {
    let mut rejoin = RejoinState::recovering(MemberId(1), known_membership.clone(), None);
    peers.iter().for_each(|&peer| rejoin.heard(MemberId(peer)));
    rejoin
}

/// One of five, to whom three of the others have reported term 5.
fn told_by(roles: [RejoinRole; 3]) -> RejoinState {
    let five = settled(1, &[1, 2, 3, 4, 5]);
    let mut rejoin = recovering(&five, &[2, 3, 4]);
    for (peer, role) in (2..).map(MemberId).zip(roles) {
        rejoin.reported(peer, RejoinReport { role, ..report(0, &five) });
    }
    rejoin
}

#[test]
fn votes_go_only_above_min_term_and_to_logs_that_reach_min_log() {
    let rejoin = told_by([RejoinRole::Leader, RejoinRole::Follower, RejoinRole::Follower]);
    assert!(rejoin.may_vote(6, LAST));
    assert!(!rejoin.may_vote(5, LAST));
    assert!(!rejoin.may_vote(6, LogId { index: 9, ..LAST }));
    assert!(!rejoin.may_vote(6, LogId { term: 3, index: 99 }));
}

#[test]
fn a_late_report_from_the_first_round_does_not_lower_the_min_term() {
    let three = settled(1, &[1, 2, 3]);
    let mut rejoin = recovering(&three, &[2, 3]);
    for (peer, round, term) in [(2, 2, 6), (2, 1, 5), (3, 2, 5)] {
        rejoin.reported(MemberId(peer), RejoinReport { term, ..report(round, &three) });
    }
    assert_eq!(rejoin.min_term(), Some(6));
}

#[test]
fn a_mere_majority_must_have_a_leader_and_no_recovering_member() {
    assert_eq!(told_by([RejoinRole::Follower; 3]).min_term(), None);
    assert_eq!(
        told_by([RejoinRole::Leader, RejoinRole::Follower, RejoinRole::Recovering]).min_term(),
        None
    );
}

#[test]
fn a_partner_answers_alone_with_the_later_of_its_own_log_and_the_promise() {
    let three = settled(1, &[1, 2, 3]);
    let ahead = LogId { term: 7, index: 11 };
    for (pledged, min_term, min_log) in [(LogId::default(), 5, LAST), (ahead, 7, ahead)] {
        let mut rejoin = recovering(&three, &[2]);
        let promise = Some(promise_to(&[1, 2], pledged));
        rejoin.reported(MemberId(2), RejoinReport { promise, ..report(0, &three) });
        assert_eq!(rejoin.min_term(), Some(min_term));
        assert!(rejoin.may_vote(8, min_log) && !rejoin.may_vote(8, LogId { index: 9, ..min_log }));
    }
}

#[test]
fn several_partners_answer_only_together() {
    let four = settled(1, &[1, 2, 3, 4]);
    let mut rejoin = recovering(&four, &[2, 3]);
    let holding =
        |partners| RejoinReport { promise: Some(promise_to(partners, LAST)), ..report(0, &four) };
    rejoin.reported(MemberId(2), holding(&[1, 2, 3]));
    for other in [report(0, &four), holding(&[1, 3, 4])] {
        rejoin.reported(MemberId(3), other);
        assert_eq!(rejoin.min_term(), None);
    }
    rejoin.reported(MemberId(3), holding(&[1, 2, 3]));
    assert_eq!(rejoin.min_term(), Some(5));
}

#[test]
fn the_rounds_start_again_when_a_report_brings_in_somebody_new() {
    let old = settled(1, &[1, 2, 3]);
    let new = settled(7, &[1, 2, 4]);
    let mut rejoin = recovering(&old, &[2, 3]);
    rejoin.reported(MemberId(2), report(2, &new));
    rejoin.heard(MemberId(4));
    rejoin.reported(MemberId(4), report(3, &new));
    assert_eq!(rejoin.min_term(), None);
    rejoin.reported(MemberId(2), report(3, &new));
    assert_eq!(rejoin.min_term(), Some(5), "member 3 is no longer waited for");
}

#[test]
fn a_membership_that_is_only_pending_is_asked_too() {
    let old = settled(1, &[1, 2, 3]);
    let new = settled(7, &[1, 2, 3, 4]);
    let mut rejoin = recovering(&old, &[2, 3]);
    rejoin.reported(
        MemberId(2),
        report(2, &KnownMembership { pending: Some(new.settled), ..old.clone() }),
    );
    rejoin.reported(MemberId(3), report(2, &old));
    assert!(rejoin.min_term().is_none() && rejoin.asked().contains(&MemberId(4)));
}

#[test]
fn a_learners_log_sets_no_min_log_but_the_settled_membership_does() {
    let mut known_membership = settled(7, &[1]);
    known_membership.settled.learners.push(MemberId(2));
    let mut rejoin = recovering(&known_membership, &[2]);
    assert_eq!(rejoin.min_term(), None);
    rejoin.reported(MemberId(2), RejoinReport { is_voter: false, ..report(1, &known_membership) });
    assert!(rejoin.may_vote(6, LogId { term: 1, index: 7 }));
    assert!(!rejoin.may_vote(6, LogId { term: 1, index: 6 }));
}
