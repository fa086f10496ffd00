//! A peer that sends random messages.

use bytes::Bytes;
use rand::RngExt;
use snapdex_protocol::Membership;

use super::chaos::seeds;
use super::simulated_group::{SimulatedGroup, id};
use crate::member::log_id::LogId;
use crate::member::wire::{
    Attestation, ExclusivePartnerPromise, KnownMembership, LogCondition, MessageBody, RaftMessage,
    RejoinReport, RejoinRole,
};
use crate::member::{Lineage, TermStart};
use crate::types::{Options, StartMode};

/// A peer that lies can break the group, so nothing is judged here. It must not cause a panic.
#[test]
fn nonsense_from_a_peer_causes_no_panic() {
    for seed in seeds() {
        let options = Options { slack_bytes: 0, has_witness: seed % 4 == 0, ..Options::default() };
        let mut world = SimulatedGroup::new(seed, 3, options, StartMode::Unknown);
        for _ in 0..5 {
            world.commit();
        }
        let victim = seed as usize % 3;
        let liar = (seed as usize + 1) % 3;
        world.target = vec![liar, victim];
        if seed % 2 == 0 {
            world.restart_with(victim, world.disk(victim));
            world.run_until(|world| {
                world.member(victim).unwrap().sessions.iter().all(|s| s.is_open())
            });
        }
        let honest = world
            .member(liar)
            .unwrap()
            .sessions
            .get(id(victim))
            .unwrap()
            .wrap(true, MessageBody::Ask { round: 0, wants_attestation: false });
        world.tell(victim);
        let machine = &mut world.machines[victim];
        for _ in 0..2000 {
            let process = machine.process.as_mut().unwrap();
            let body = nonsense(
                &mut world.random,
                process.member.raft.term,
                process.member.progress().last,
            );
            process
                .member
                .receive(id(liar), crate::member::MessageEnvelope { body, ..honest.clone() });
            match world.random.random_range(0..12) {
                0 | 1 => process.member.tick(),
                2 | 3 => machine.sync(2),
                4 => machine.checkpoint(),
                5..8 => {
                    process.unsynced.extend(process.member.flush().write);
                    process
                        .state
                        .extend(process.member.take_committed().into_iter().map(|e| e.data));
                }
                _ => {}
            }
        }
    }
}

/// Any message at all, with numbers that are mostly close enough to the truth to get far.
fn nonsense(random: &mut impl RngExt, term: u64, last: u64) -> MessageBody {
    let kind = random.random_range(0..20);
    let flag = random.random::<bool>();
    let length = random.random_range(0..4);
    let mut some =
        |most| (0..random.random_range(0..=most)).map(|_| id(random.random_range(0..5))).collect();
    let voters = some(3);
    let learners = some(1);
    let mut near = |truth: u64| match random.random_range(0..20) {
        0 => 0,
        1 => u64::MAX,
        2..12 => truth,
        _ => (truth + 2).saturating_sub(random.random_range(0..6)),
    };
    let log_id = LogId { term: near(term), index: near(last) };
    let index = near(last);
    let entries = (0..length).map(|_| (near(term), Bytes::new())).collect();
    let membership = Membership { index: near(last), term: near(term), voters, learners };
    let start = TermStart { index: near(last), term: near(term), nonce: length };
    let term = near(term);
    let message = match kind {
        0 if flag => return MessageBody::CommitSaved { index },
        0 => return MessageBody::Commit { term, index, is_awaited: false },
        1 if flag => return MessageBody::LeaderSaved(log_id),
        1 => return MessageBody::Poll { term, round: index },
        2 => return MessageBody::PollReply { term, round: index },
        3 => {
            let partners = membership.voters.iter().copied().collect();
            let promise = ExclusivePartnerPromise { id: index, term, last: log_id, partners };
            let known_membership =
                KnownMembership { pending: flag.then(|| membership.clone()), settled: membership };
            let report = RejoinReport {
                round: length,
                term,
                last: log_id,
                role: RejoinRole::Leader,
                is_voter: flag,
                known_membership,
                condition: LogCondition::Whole,
                is_abstaining: flag,
                attestation: flag.then(|| Attestation { needed: log_id, members: vec![id(4)] }),
                promise: flag.then_some(promise),
            };
            return MessageBody::Report(report.into());
        }
        4 => RaftMessage::Appended { index },
        5 => RaftMessage::Rejected { index, hint: log_id },
        6 => RaftMessage::Heartbeat { commit: index },
        7 => RaftMessage::HeartbeatReply,
        8 => {
            RaftMessage::Snapshot { base: log_id, membership, lineage: Lineage::from_iter([start]) }
        }
        9 => RaftMessage::PreVote { last: log_id },
        10 => RaftMessage::PreVoteReply { granted: flag },
        11 => RaftMessage::Vote { last: log_id, transfer: flag },
        12..15 => RaftMessage::VoteReply { granted: flag },
        15 => RaftMessage::TimeoutNow,
        _ => {
            let memberships = Vec::from_iter(flag.then_some(membership));
            RaftMessage::Append {
                after: log_id,
                entries,
                memberships,
                starts: vec![start],
                commit: index,
            }
        }
    };
    MessageBody::Raft { term, message }
}
