//! Random faults: a bad network, slow disks, crashes, and lost or rolled-back disks on a minority.
//! Where there are spare machines, the target members keeps changing too, often before it has been
//! reached. In some runs the whole group is also restored, and the disks that a minority later gets
//! are from any history.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};

use bytes::Bytes;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use snapdex_protocol::Membership;

use super::machine::Disk;
use super::simulated_group::{GroupBackup, PacketFate, STEPS_PER_SECOND, SimulatedGroup, id};
use crate::member::log_id::LogId;
use crate::member::wire::{
    Attestation, ExclusivePartnerPromise, KnownMembership, LogCondition, MessageBody, RaftMessage,
    RejoinReport, RejoinRole,
};
use crate::member::{Lineage, TermStart};
use crate::types::{Options, StartMode};

const SECONDS: u64 = 40;

struct RandomFaultInjector {
    world: SimulatedGroup,
    backups: Vec<Vec<Disk>>,
    /// Those that have lost something since all who did were last whole.
    damaged: BTreeSet<usize>,
    /// Whether any of them has rejoined since.
    has_damaged_rejoined: bool,
    /// The chance of a fault in a step.
    fury: f64,
    /// The fewest voters that the group ever has.
    size: usize,
    /// Whether callers hear of memberships from elsewhere, and delete members that were removed.
    has_map: bool,
    /// Whether members are told who is down, and so pair up.
    has_monitors: bool,
    /// Some runs with a witness keep their disks, since the checker can then ask for more.
    loses_disks: bool,
    /// The members that failure detectors call down, truly or not.
    suspected: Vec<usize>,
    /// The moments that the whole group may be restored to, if this run has restores.
    restore_points: Option<Vec<GroupBackup>>,
    /// From a restore until every disk has a proposal of the new history: the last proposal before it.
    restored_after: Option<u64>,
    /// The members that have not recovered since the last restore, so that their disks are still copies.
    copies: BTreeSet<usize>,
}

impl RandomFaultInjector {
    fn new(seed: u64, size: usize, spares: usize, has_witness: bool) -> RandomFaultInjector {
        let slack_bytes = if seed.is_multiple_of(2) { 0 } else { 1 << 20 };
        let options = Options {
            return_to_preferred: !seed.is_multiple_of(3),
            slack_bytes,
            has_witness,
            ..Options::default()
        };
        let origin = if seed.is_multiple_of(5) { StartMode::New } else { StartMode::Unknown };
        let mut world = SimulatedGroup::new(seed, size, options, origin);
        let fury = *[0.005, 0.02, 0.06].choose(&mut world.random).unwrap();
        world.add_spares(spares);
        let (backups, has_map) =
            (vec![vec![Disk::default()]; world.size()], spares > 0 && seed % 4 < 3);
        // A change takes a few seconds of peace.
        let fury = if spares > 0 { fury / 3.0 } else { fury };
        let has_monitors = size >= 3 && seed % 7 < 5;
        let damaged = BTreeSet::new();
        RandomFaultInjector {
            world,
            backups,
            damaged,
            has_damaged_rejoined: false,
            fury,
            size,
            has_map,
            has_monitors,
            loses_disks: !has_witness || seed % 13 < 9,
            suspected: Vec::new(),
            restore_points: None,
            restored_after: None,
            copies: BTreeSet::new(),
        }
    }

    /// Does something that is no fault on a machine, and returns that machine.
    fn work(&mut self) -> usize {
        let at = self.world.random.random_range(0..self.world.size());
        match self.world.random.random_range(0..100) {
            0..25 => self.world.propose(at),
            25..50 => self.world.read_index(at),
            50..56 => self.world.start(at),
            56 => self.world.machines[at].checkpoint(),
            57 => self.backups[at].push(self.world.disk(at)),
            70..74 if self.has_monitors => self.observe(at),
            74 if self.restore_points.is_some() => self.back_up_or_restore(),
            75 if self.world.options.has_witness => {
                self.world.checker.is_witness_behind = self.world.random.random_bool(0.7);
            }
            76 if self.world.options.has_witness => {
                let is_abstaining = self.world.random.random_bool(0.1);
                self.world.member(at).into_iter().for_each(|it| it.abstain(is_abstaining));
            }
            77 if self.world.options.has_witness => self.copy_a_peer(at),
            58..70 if self.world.size() > self.size => self.manage(at),
            _ => {}
        }
        at
    }

    /// Now and then a caller copies any peer. It takes no checkpoint from before its log begins,
    /// since that could leave no member with a usable one. Some copies are never installed.
    fn copy_a_peer(&mut self, at: usize) {
        let world = &mut self.world;
        let from = world.random.random_range(0..20);
        let Some(base) = world.member(at).map(|member| member.progress().base) else { return };
        if from < world.size() && from != at && world.disk(from).checkpoint.len() as u64 >= base {
            match world.random.random_bool(0.8) {
                true => _ = world.copy_peer(at, from),
                false => _ = world.fetch(at, from, 0),
            }
        }
    }

    fn step(&mut self) {
        let at = self.work();
        if self.world.random.random_bool(self.fury) {
            self.fault(at);
        }
        self.advance();
    }

    fn advance(&mut self) {
        self.world.step();
        self.has_damaged_rejoined |= self.damaged.iter().any(|&at| self.world.has_rejoined(at));
        if self.damaged.iter().all(|&at| self.world.is_recovered(at)) && self.has_one_history() {
            self.damaged.clear();
            self.has_damaged_rejoined = false;
        }
        self.copies.retain(|&at| !self.world.is_recovered(at));
        // A crash in the middle of a restore can leave it looking like a loss.
        if self.restored_after.is_some() {
            self.world.accept_loss();
        }
        let is_in_new_history = |at| self.world.disk(at).last_proposal() > self.restored_after;
        if self.restored_after.is_some() && (0..self.size).all(is_in_new_history) {
            self.restored_after = None;
        }
    }

    /// A member that was left out counts as having lost its disk, until it is known to have given up
    /// whatever the others abandoned.
    fn has_one_history(&self) -> bool {
        let checker = &self.world.checker;
        let members = checker.membership();
        let is_member = |&at: &usize| members.includes(id(at));
        !checker.may_abandon_entries()
            || (0..self.world.size())
                .filter(is_member)
                .all(|at| self.world.is_in_present_history(at))
    }

    /// Any majority must go on by itself, if it has all that the witness relies on.
    fn commit_without_a_minority(&mut self) {
        let world = &mut self.world;
        let mut side = Vec::from_iter(0..self.size);
        side.shuffle(&mut world.random);
        side.truncate(self.size / 2 + 1);
        world.end_faults();
        world.network = Box::new(move |packet| {
            match side.contains(&packet.from) && side.contains(&packet.to) {
                true => PacketFate::Arrives,
                false => PacketFate::Lost,
            }
        });
        if self.damaged.is_empty() {
            world.run(3);
            world.commit();
        }
    }

    fn back_up_or_restore(&mut self) {
        let world = &mut self.world;
        let Some(points) = &mut self.restore_points else { return };
        let last = Some(world.checker.proposed);
        let is_green = self.damaged.is_empty()
            && self.restored_after.is_none()
            && (0..self.size).all(|at| world.is_recovered(at));
        match points.choose(&mut world.random) {
            _ if !is_green => {}
            Some(point) if world.random.random_bool(0.4) => {
                (0..self.size).for_each(|at| self.backups[at].push(world.disk(at)));
                world.restore(point);
                self.restored_after = last;
                self.copies = (0..self.size).collect();
            }
            _ => points.push(world.back_up()),
        }
    }

    /// Tells a member who is down. Safety must not depend on the truth of that, so it is often a lie.
    fn observe(&mut self, at: usize) {
        let world = &mut self.world;
        if world.random.random_bool(0.05) {
            let minority = 0..(self.size - 1) / 2;
            let machines = 0..=world.size();
            self.suspected =
                minority.map(|_| world.random.random_range(machines.clone())).collect();
        }
        let is_down = |&other: &usize| {
            world.machines[other].process.is_none() || self.suspected.contains(&other)
        };
        let down: Vec<_> = (0..world.size()).filter(is_down).map(id).collect();
        if let Some(member) = world.member(at) {
            member.set_down(&down);
        }
    }

    /// Does what a cluster's map and its nodes would, each in its own time.
    fn manage(&mut self, at: usize) {
        let world = &mut self.world;
        let membership = world.checker.membership();
        match world.random.random_range(0..40) {
            0 => {
                let mut all: Vec<_> = (0..world.size()).collect();
                all.shuffle(&mut world.random);
                all.truncate(self.size + world.random.random_range(0..4) / 3);
                world.target = all;
            }
            1..4 if self.has_map && world.checker.is_out(id(at)) => {
                world.restart_with(at, Disk::deleted(membership));
                self.damaged.remove(&at);
            }
            4..6 if self.has_map && membership.index > 0 => {
                world.machines[at].disk.lock().heard = Some(membership);
            }
            _ => world.tell(at),
        }
    }

    fn fault(&mut self, at: usize) {
        let world = &mut self.world;
        match world.random.random_range(0..20) {
            0..2 => world.machines[at].crash(world.random.random_range(0..3)),
            2 => world.machines.iter_mut().for_each(|machine| machine.crash(0)),
            3..7 => self.damage(at),
            7..11 => self.break_links(),
            11..15 => world.network = Box::new(|_| PacketFate::Arrives),
            15..17 => world.mishap = *[0.0, 0.02, 0.2].choose(&mut world.random).unwrap(),
            _ => world.disk_speeds[at] = *[1.0, 1.0, 0.3, 0.03].choose(&mut world.random).unwrap(),
        }
    }

    fn damage(&mut self, at: usize) {
        if !self.may_damage(at) {
            return;
        }
        if self.world.options.has_witness
            && self.damaged.is_empty()
            && self.world.random.random_bool(0.7)
        {
            return self.change_sides(at);
        }
        let disk = self.backups[at].choose(&mut self.world.random).unwrap().clone();
        self.lose_disk(at, disk);
    }

    fn lose_disk(&mut self, at: usize, disk: Disk) {
        self.damaged.insert(at);
        if self.world.options.has_witness {
            self.world.checker.lose_disk_with_witness();
        }
        match self.restore_points {
            None if self.world.options.has_witness && self.world.random.random_bool(0.2) => {
                self.world.restart_with(at, disk.without_log())
            }
            None => self.world.restart_with(at, disk),
            Some(_) if self.world.random.random_bool(0.7) => self.world.put_back(at, &disk),
            Some(_) => self.world.put_back(at, &disk.without_log()),
        }
    }

    /// Whether `at` may lose its disk now. With a witness, members that were left out may have lost
    /// theirs too, as soon as a damaged one has rejoined without them.
    fn may_damage(&self, at: usize) -> bool {
        let is_minority = self.damaged.contains(&at) || self.damaged.len() < (self.size - 1) / 2;
        let may_have_forked = self.world.options.has_witness && self.has_damaged_rejoined;
        self.loses_disks && self.restored_after.is_none() && is_minority && !may_have_forked
    }

    /// Has `at` help a bare majority to commit, forget that, and meet the others. The witness is
    /// needed only then, and chance alone seldom arranges it.
    fn change_sides(&mut self, at: usize) {
        let world = &mut self.world;
        let voters = world.checker.membership().voters;
        let mut side =
            Vec::from_iter((0..world.size()).filter(|&it| it != at && voters.contains(&id(it))));
        side.shuffle(&mut world.random);
        side.sort_by_key(|&it| !world.leads(it));
        side.truncate(voters.len() / 2);
        let disk = world.disk(at);
        self.split_for_a_while([&side[..], &[at]].concat());
        self.lose_disk(at, disk);
        self.split_for_a_while(side);
    }

    fn split_for_a_while(&mut self, side: Vec<usize>) {
        let fate = *[PacketFate::Lost, PacketFate::Waits].choose(&mut self.world.random).unwrap();
        self.world.network = Box::new(move |packet| {
            let is_within = side.contains(&packet.from) == side.contains(&packet.to);
            if is_within { PacketFate::Arrives } else { fate }
        });
        for _ in 0..self.world.random.random_range(0..4 * STEPS_PER_SECOND) {
            self.work();
            self.advance();
        }
    }

    /// Cuts off one machine, or some links in one direction each. Packets are lost or pile up.
    fn break_links(&mut self) {
        let size = self.world.size();
        let random = &mut self.world.random;
        let fate = *[PacketFate::Lost, PacketFate::Waits].choose(random).unwrap();
        let alone = random.random_range(0..size);
        let broken = random.random::<u64>() & random.random::<u64>();
        let isolates = random.random_bool(0.5);
        self.world.network = Box::new(move |packet| {
            let is_cut = match isolates {
                true => packet.from == alone || packet.to == alone,
                false => broken >> (packet.from * size + packet.to) & 1 == 1,
            };
            if is_cut { fate } else { PacketFate::Arrives }
        });
    }
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SNAPDEX_SEEDS") else { return 0..300 };
    let (from, to) = range.split_once("..").expect("SNAPDEX_SEEDS looks like 0..1000");
    from.parse().unwrap()..to.parse().unwrap()
}

/// Runs one seed, and returns how many commits, ReadIndex calls, imports, changes and abandoned logs
/// it saw.
fn run(mut chaos: RandomFaultInjector) -> [u64; 5] {
    let spares = chaos.world.size() - chaos.size;
    while chaos.world.now < SECONDS * STEPS_PER_SECOND {
        chaos.step();
    }
    let SimulatedGroup { checker, imports, abandoned, .. } = &chaos.world;
    let counts = [checker.acknowledged, checker.confirmed, *imports, checker.changes(), *abandoned];
    chaos.world.checker.is_witness_behind = false;
    if chaos.world.options.has_witness && spares == 0 {
        chaos.commit_without_a_minority();
    }
    let mut world = chaos.world;
    (0..world.size()).for_each(|at| world.start(at));
    world.recover();
    if spares > 0 {
        // Those that were left out are gone permanently, and must not be waited for.
        world.run(1);
        world.machines.iter_mut().for_each(|machine| machine.crash(0));
        world.recover();
    }
    counts
}

fn survives(size: usize, spares: usize) {
    survives_with(size, spares, false);
}

fn survives_with(size: usize, spares: usize, has_witness: bool) {
    survives_each(size, spares, |seed| RandomFaultInjector::new(seed, size, spares, has_witness));
}

fn survives_each(
    size: usize,
    spares: usize,
    chaos: impl Fn(u64) -> RandomFaultInjector + RefUnwindSafe,
) {
    let outcomes: Vec<_> =
        seeds().map(|seed| catch_unwind(|| run(chaos(seed))).map_err(|_| seed)).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "{} seeds failed with {size} members: {failed:?}", failed.len());
    let [commits, read_indexes, imports, changes, abandoned] =
        [0, 1, 2, 3, 4].map(|at| outcomes.iter().flatten().map(|counts| counts[at]).sum::<u64>());
    println!(
        "{size} members, {spares} spares: {commits} commits, {read_indexes} ReadIndex calls, \
         {imports} imports, {changes} changes, {abandoned} abandoned logs"
    );
    assert!(
        commits > 0
            && read_indexes > 0
            && (imports > 0 || size < 3)
            && (changes > 0 || spares == 0),
        "the faults left nothing to check"
    );
}

#[test]
fn one_member_survives() {
    survives(1, 0);
}

#[test]
fn two_members_survive() {
    survives(2, 0);
}

#[test]
fn three_members_survive() {
    survives(3, 0);
}

#[test]
fn four_members_survive() {
    survives(4, 0);
}

#[test]
fn five_members_survive() {
    survives(5, 0);
}

#[test]
fn one_member_survives_moves() {
    survives(1, 2);
}

#[test]
fn two_members_survive_moves() {
    survives(2, 2);
}

#[test]
fn three_members_survive_moves() {
    survives(3, 3);
}

#[test]
fn four_members_survive_moves() {
    survives(4, 2);
}

#[test]
fn five_members_survive_moves() {
    survives(5, 2);
}

#[test]
fn three_members_with_a_witness_survive() {
    survives_with(3, 0, true);
}

#[test]
fn four_members_with_a_witness_survive() {
    survives_with(4, 0, true);
}

#[test]
fn five_members_with_a_witness_survive() {
    survives_with(5, 0, true);
}

#[test]
fn members_with_a_witness_survive_moves() {
    survives_with(3, 3, true);
}

/// With no disk lost, every invariant is checked to the end of each run.
#[test]
fn members_with_a_witness_that_keep_their_disks_survive_moves() {
    survives_each(3, 3, |seed| RandomFaultInjector {
        loses_disks: false,
        ..RandomFaultInjector::new(seed, 3, 3, true)
    });
}

/// Runs one seed with restores, and returns how many logs were given up.
fn run_with_restores(seed: u64, size: usize) -> u64 {
    let mut chaos = RandomFaultInjector::new(seed, size, 0, false);
    chaos.restore_points = Some(Vec::new());
    chaos.fury /= 2.0;
    chaos.world.is_irreplaceable = seed % 11 < 5;
    (0..size).for_each(|at| chaos.world.restart_with(at, Disk::default()));
    chaos.world.recover();
    (0..SECONDS * STEPS_PER_SECOND).for_each(|_| chaos.step());
    // If most disks are copies or have been replaced, the stores must wait for an operator.
    let needs_operator =
        chaos.restored_after.is_some() || 2 * chaos.copies.union(&chaos.damaged).count() > size;
    let mut world = chaos.world;
    world.end_faults();
    world.run_until(|world| {
        if needs_operator {
            world.accept_loss();
        }
        world.has_arrived()
    });
    world.recover();
    world.abandoned
}

fn survives_restores(size: usize) {
    let run = |seed| catch_unwind(|| run_with_restores(seed, size)).map_err(|_| seed);
    let outcomes: Vec<_> = seeds().map(run).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert!(failed.is_empty(), "{} seeds failed with {size} members: {failed:?}", failed.len());
    let abandoned: u64 = outcomes.iter().flatten().sum();
    println!("{size} members: {abandoned} logs of other histories were given up");
    assert!(abandoned > 0, "the faults left nothing to check");
}

#[test]
fn three_members_survive_restores() {
    survives_restores(3);
}

#[test]
fn five_members_survive_restores() {
    survives_restores(5);
}

#[test]
#[cfg(debug_assertions)]
fn restores_catch_members_that_trust_any_log() {
    snapdex_planted_bugs::Bug::ForeignLogTrusted.plant_in_thread();
    assert!((0..100).any(|seed| catch_unwind(|| run_with_restores(seed, 3)).is_err()));
}

#[test]
fn a_seed_replays() {
    let chaos = || RandomFaultInjector::new(1, 5, 2, false);
    assert_eq!(run(chaos()), run(chaos()));
}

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
