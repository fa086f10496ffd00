//! A group's machines and the network between them. Time passes in steps, five to a tick.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use snapdex_protocol::MemberId;
use snapdex_protocol::status::RejoinObstacle;
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::invariants::InvariantChecker;
use super::machine::{Disk, Machine, Process};
use crate::member::wire::{MessageBody, PartnerPromiseMessage};
use crate::member::{
    Attestation, CheckpointOrigin, CheckpointRequest, Lineage, Member, MemberConfig,
    MessageEnvelope, TICK_MS,
};
use crate::types::{Options, StartMode};

const STEPS_PER_TICK: u64 = 5;
pub const STEPS_PER_SECOND: u64 = STEPS_PER_TICK * 1000 / TICK_MS;
const CHECKPOINT_STEPS: u64 = 10 * STEPS_PER_SECOND;

pub struct SimulatedGroup {
    pub random: SmallRng,
    pub checker: InvariantChecker,
    pub machines: Vec<Machine>,
    /// How many of the machines, from the first, the group was made with.
    initial_members: usize,
    /// The machines that should be its members.
    pub target: Vec<usize>,
    pub options: Options,
    /// Whether members join as the stores do, from their next start on.
    pub is_irreplaceable: bool,
    pub is_witness_down: bool,
    pub packets: Vec<Packet>,
    /// Decides what becomes of each packet that is due.
    pub network: Box<dyn Fn(&Packet) -> PacketFate>,
    /// The chance that a packet is lost, that it is doubled, and that it is delayed.
    pub mishap: f64,
    /// For each machine, the chance that its disk does something in a step.
    pub disk_speeds: Vec<f64>,
    pub imports: u64,
    /// How many members have given up a log of another history.
    pub abandoned: u64,
    /// The machines that started on a disk that may be of another history, and have not rejoined.
    /// They may replay it, so the checker leaves them alone.
    pub suspects: BTreeSet<usize>,
    /// A machine that runs on in an abandoned history, and that the checker leaves alone.
    pub unjudged: Option<usize>,
    /// A machine whose caller takes no entries for the time being.
    pub busy: Option<usize>,
    pub now: u64,
}

/// Every disk at one moment, and what had been decided by then.
pub struct GroupBackup {
    disks: Vec<Disk>,
    pub checker: InvariantChecker,
}

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub envelope: MessageEnvelope,
    due: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum PacketFate {
    Arrives,
    Waits,
    Lost,
}

pub fn id(at: usize) -> MemberId {
    MemberId(at as u64 + 1)
}

fn place(id: MemberId) -> usize {
    id.0 as usize - 1
}

impl SimulatedGroup {
    pub fn new(seed: u64, size: usize, options: Options, origin: StartMode) -> SimulatedGroup {
        let mut world = SimulatedGroup {
            random: SmallRng::seed_from_u64(seed),
            checker: InvariantChecker::default(),
            machines: (0..size).map(|_| Machine::default()).collect(),
            initial_members: size,
            target: (0..size).collect(),
            options,
            is_irreplaceable: false,
            is_witness_down: false,
            packets: Vec::new(),
            network: Box::new(|_| PacketFate::Arrives),
            mishap: 0.0,
            disk_speeds: vec![1.0; size],
            imports: 0,
            abandoned: 0,
            suspects: BTreeSet::new(),
            unjudged: None,
            busy: None,
            now: 0,
        };
        (0..size).for_each(|at| world.start_as(at, origin.clone()));
        world
    }

    /// Adds machines that are not members, and do not run yet.
    pub fn add_spares(&mut self, spares: usize) {
        self.machines.resize_with(self.size() + spares, Machine::default);
        self.disk_speeds.resize(self.size(), 1.0);
    }

    /// Tells one member the target members.
    pub fn tell(&mut self, at: usize) {
        let target = self.target.iter().copied().map(id).collect();
        if let Some(member) = self.member(at) {
            member.set_target_members(target);
        }
    }

    /// Starts the machines in `target`, and tells everyone.
    pub fn set_target_members(&mut self, target: &[usize]) {
        self.target = target.into();
        target.iter().for_each(|&at| self.start(at));
        (0..self.size()).for_each(|at| self.tell(at));
    }

    /// Whether the group has just the members that it should have, and they all know.
    pub fn has_arrived(&self) -> bool {
        let membership = self.checker.membership();
        let knows = |&at: &usize| {
            let process = self.machines[at].process.as_ref();
            self.is_voting(at)
                && process.is_some_and(|p| {
                    *p.member.membership() == membership
                        && p.member.known_membership().pending.is_none()
                })
        };
        membership.members().count() == self.target.len() && self.target.iter().all(knows)
    }

    pub fn size(&self) -> usize {
        self.machines.len()
    }

    pub fn member(&mut self, at: usize) -> Option<&mut Member> {
        self.machines[at].process.as_mut().map(|process| &mut process.member)
    }

    pub fn disk(&self, at: usize) -> Disk {
        self.machines[at].disk.lock().clone()
    }

    pub fn is_voting(&self, at: usize) -> bool {
        self.machines[at].process.as_ref().is_some_and(|process| process.member.status().voting)
    }

    pub fn is_recovered(&self, at: usize) -> bool {
        self.machines[at]
            .process
            .as_ref()
            .is_some_and(|process| process.member.rejoin.is_recovered())
    }

    /// Whether a member knows the bounds of the rejoin rule, and so takes part in Raft.
    pub fn has_rejoined(&self, at: usize) -> bool {
        self.machines[at].process.as_ref().is_some_and(|it| it.member.rejoin.min_term().is_some())
    }

    pub fn leads(&self, at: usize) -> bool {
        self.machines[at].process.as_ref().is_some_and(|p| p.member.leadership.is_some())
    }

    pub fn start(&mut self, at: usize) {
        if self.machines[at].process.is_none() {
            let heard = self.machines[at].disk.lock().heard.clone();
            self.start_as(at, heard.map_or(StartMode::Unknown, StartMode::Joining));
        }
    }

    fn start_as(&mut self, at: usize, origin: StartMode) {
        let members = (0..self.initial_members).map(id).collect();
        let boot = self.random.random();
        self.machines[at].start(
            MemberConfig {
                me: id(at),
                members,
                boot,
                applied: 0,
                lineage: None,
                folder: None,
                origin,
                options: self.options,
            },
            self.is_irreplaceable,
        );
    }

    pub fn back_up(&self) -> GroupBackup {
        let disks = (0..self.size()).map(|at| self.disk(at)).collect();
        GroupBackup { disks, checker: self.checker.backup() }
    }

    /// Starts every member again on a copy of its disk in `backup`.
    pub fn restore(&mut self, backup: &GroupBackup) {
        self.checker.restore(&backup.checker);
        for (at, disk) in backup.disks.iter().enumerate() {
            self.restart_with(at, disk.copied());
        }
    }

    /// Starts a member again on a copy of `disk`, which may be of any history.
    pub fn put_back(&mut self, at: usize, disk: &Disk) {
        self.suspects.insert(at);
        self.restart_with(at, disk.copied());
    }

    pub fn accept_loss(&mut self) {
        let processes = self.machines.iter_mut().flat_map(|machine| &mut machine.process);
        processes.for_each(|process| process.member.accept_loss());
    }

    pub fn obstacle(&self, at: usize) -> Option<RejoinObstacle> {
        self.machines[at].process.as_ref()?.member.status().obstacle
    }

    /// Kills a process, and starts it again on `disk`.
    pub fn restart_with(&mut self, at: usize, disk: Disk) {
        self.machines[at].crash(0);
        *self.machines[at].disk.lock() = disk;
        self.start(at);
    }

    pub fn propose(&mut self, at: usize) {
        if let Some(process) = &mut self.machines[at].process {
            process.member.propose(self.checker.proposal(process.member.raft.term));
        }
    }

    pub fn read_index(&mut self, at: usize) {
        if let Some(process) = &mut self.machines[at].process {
            process.member.read_index(self.checker.confirmation());
        }
    }

    pub fn step(&mut self) {
        self.now += 1;
        self.carry_packets();
        for at in 0..self.size() {
            if self.random.random_bool(self.disk_speeds[at]) {
                self.machines[at].sync(self.random.random_range(1..8));
            }
            self.import(at);
            self.attest(at);
            self.turn(at);
            if self.obstacle(at) == Some(RejoinObstacle::Foreign) {
                assert!(
                    self.suspects.remove(&at)
                        || self.checker.may_abandon_entries() && !self.is_in_present_history(at),
                    "a log of the present history was given up"
                );
                self.abandoned += 1;
                self.restart_with(at, Disk::default());
                if self.options.has_witness {
                    self.tell(at);
                }
            }
        }
        self.checker.collect_answers();
        self.check_promises();
    }

    /// Whether a member has applied a proposal that was acknowledged since the last lost disk.
    pub fn is_in_present_history(&self, at: usize) -> bool {
        let process = self.machines[at].process.as_ref();
        process.is_some_and(|process| self.checker.is_present(&process.state))
    }

    /// The invariant of `partner_promises.rs`. Chance would seldom turn a breach of it into a lost entry.
    /// With a witness, a boot may rejoin without hearing of a promise, and is then not bound by it.
    fn check_promises(&self) {
        let processes = || self.machines.iter().flat_map(|it| &it.process);
        let members = || processes().map(|it| &it.member);
        let held = |holder, giver| members().find(|it| it.me() == holder)?.pairing.held_from(giver);
        for process in processes().filter(|it| it.member.rejoin.min_term().is_some()) {
            let giver = &process.member;
            let knows =
                |promise| !self.options.has_witness || process.promised.contains_key(&promise);
            for promise in members().filter_map(|holder| holder.pairing.held_from(giver.me())) {
                let partners = &promise.partners;
                let holds = |&id| {
                    held(id, giver.me()).is_some_and(|it| it.partners == *partners && knows(it.id))
                };
                let is_held = partners.iter().filter(|&&id| id != giver.me()).all(holds);
                assert!(
                    !is_held || giver.pairing.keeps_to(partners),
                    "a promise is held but not kept"
                );
            }
        }
    }

    pub fn run(&mut self, seconds: u64) {
        (0..seconds * STEPS_PER_SECOND).for_each(|_| self.step());
    }

    /// Runs until `done`, and returns how many simulated milliseconds that took.
    #[track_caller]
    pub fn run_until(&mut self, mut done: impl FnMut(&mut SimulatedGroup) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(
                self.now - start < 60 * STEPS_PER_SECOND,
                "the group is stuck:\n{}",
                self.describe()
            );
            self.step();
        }
        (self.now - start) * 1000 / STEPS_PER_SECOND
    }

    pub fn end_faults(&mut self) {
        self.network = Box::new(|_| PacketFate::Arrives);
        self.mishap = 0.0;
        self.disk_speeds.fill(1.0);
        let processes = self.machines.iter_mut().flat_map(|machine| &mut machine.process);
        for process in processes {
            process.member.set_down(&[]);
            process.member.abstain(false);
        }
        let target = self.target.clone();
        self.set_target_members(&target);
    }

    /// Ends all faults, and checks that the group recovers with everything that it committed.
    pub fn recover(&mut self) {
        self.end_faults();
        let target = self.target.clone();
        self.run_until(|world| {
            world.checkpoint_if_awaited();
            !world.checker.is_waiting() && world.has_arrived()
        });
        self.commit();
        self.run_until(|world| {
            world.checkpoint_if_awaited();
            let state = |at: usize| world.machines[at].process.as_ref().map(|it| &it.state);
            let first = state(target[0]).filter(|it| it.len() as u64 >= world.checker.commit());
            !world.checker.is_waiting()
                && first.is_some()
                && target.iter().all(|&at| state(at) == first)
        });
        for process in target.iter().flat_map(|&at| &self.machines[at].process) {
            self.checker.check_state(&process.state);
        }
    }

    /// A member whose checkpoint was abandoned may have to wait for a peer's next one, and so may the
    /// followers that it leads. Replicas make theirs at the same interval.
    fn checkpoint_if_awaited(&mut self) {
        let mut processes = self.machines.iter().flat_map(|machine| &machine.process);
        if self.checker.may_abandon_entries()
            && processes.any(|it| it.member.status().needs_checkpoint)
            && self.now.is_multiple_of(CHECKPOINT_STEPS)
        {
            self.machines.iter_mut().for_each(Machine::checkpoint);
        }
    }

    /// Proposes to the current leader until something is acknowledged, and returns the time taken.
    #[track_caller]
    pub fn commit(&mut self) -> u64 {
        let before = self.checker.acknowledged;
        self.run_until(|world| {
            let done = world.checker.acknowledged > before;
            if let Some(at) = (0..world.size()).find(|&at| world.leads(at) && !done) {
                world.propose(at);
            }
            done
        })
    }

    fn describe(&self) -> String {
        let line = |Process { member, state, .. }: &Process| {
            let status = member.status();
            let progress = member.progress();
            let last = member.log_id(member.progress().last);
            let me = member.me();
            let pending = member.known_membership().pending;
            let applied = state.len();
            format!(
                "{me:?} {status:?} {progress:?} then {pending:?}, ends at {last:?}, applied {applied}\n"
            )
        };
        self.machines.iter().flat_map(|machine| &machine.process).map(line).collect()
    }

    fn carry_packets(&mut self) {
        for packet in std::mem::take(&mut self.packets) {
            match if packet.due > self.now { PacketFate::Waits } else { (self.network)(&packet) } {
                PacketFate::Waits => self.packets.push(packet),
                PacketFate::Lost => {}
                PacketFate::Arrives => {
                    if let Some(member) = self.member(packet.to) {
                        member.receive(id(packet.from), packet.envelope);
                    }
                }
            }
        }
    }

    fn post(&mut self, from: usize, to: usize, envelope: MessageEnvelope) {
        let copies = 1 + usize::from(self.random.random_bool(self.mishap))
            - usize::from(self.random.random_bool(self.mishap));
        for _ in 0..copies {
            let delay = if self.random.random_bool(self.mishap) {
                self.random.random_range(0..3 * STEPS_PER_SECOND)
            } else {
                0
            };
            self.packets.push(Packet {
                from,
                to,
                envelope: envelope.clone(),
                due: self.now + delay,
            });
        }
    }

    fn import(&mut self, at: usize) {
        let Some(process) = &mut self.machines[at].process else { return };
        let Some(CheckpointRequest { from, at_least, replaces }) =
            process.checkpoint_request.take_if(|_| self.random.random_bool(0.05))
        else {
            return;
        };
        let origin = self.fetch(at, place(from), at_least).map(|(origin, checkpoint, lineage)| {
            let have = self.machines[at].process.as_ref().map_or(0, |it| it.state.len());
            if replaces || checkpoint.len() > have {
                self.machines[at].install(checkpoint, lineage);
                self.imports += 1;
            }
            origin
        });
        self.member(at).unwrap().imported(origin);
    }

    /// Has a caller copy a peer of its own accord, as a replica does that repairs itself. Returns
    /// whether it could.
    pub fn copy_peer(&mut self, at: usize, from: usize) -> bool {
        let Some((origin, checkpoint, lineage)) = self.fetch(at, from, 0) else { return false };
        self.machines[at].install(checkpoint, lineage);
        self.member(at).unwrap().restart_after(origin);
        true
    }

    /// Gets a peer's checkpoint, and leave to install it. The disk syncs only as much as that needs.
    pub fn fetch(
        &mut self,
        at: usize,
        from: usize,
        at_least: u64,
    ) -> Option<(CheckpointOrigin, Vec<Bytes>, Lineage)> {
        let history = self.member(from).filter(|it| it.may_export())?.checkpoint_history();
        let Disk { checkpoint, lineage, .. } = self.disk(from);
        let origin = CheckpointOrigin { index: checkpoint.len() as u64, history };
        if origin.index < at_least {
            // As a store does, the peer makes a checkpoint that will do for the next request.
            if self.machines[from].process.as_ref()?.state.len() as u64 >= at_least {
                self.machines[from].checkpoint();
            }
            return None;
        }
        let (waiter, mut answer) = oneshot::channel();
        self.member(at)?.prepare_install(origin.clone(), waiter);
        loop {
            match answer.try_recv() {
                Ok(()) => return Some((origin, checkpoint, lineage)),
                Err(TryRecvError::Closed) => return None,
                Err(TryRecvError::Empty) => {
                    self.flush(at);
                    self.machines[at].sync(1);
                }
            }
        }
    }

    /// The witness is the client, which relies on every proposal that was acknowledged.
    fn attest(&mut self, at: usize) {
        let Some(Process { member, .. }) = &mut self.machines[at].process else { return };
        if !member.status().needs_attestation || self.is_witness_down {
            return;
        }
        let challenge = member.challenge();
        let needed = self.checker.relied_on;
        let index = needed.index.max(member.progress().base);
        if member.read_after(index).is_some_and(|(it, _)| it == needed || index > needed.index) {
            let membership = self.checker.membership();
            let members = membership.members().chain(self.target.iter().copied().map(id));
            member.attest(challenge, Attestation { needed, members: members.collect() });
        }
    }

    fn turn(&mut self, at: usize) {
        let Some(process) = &mut self.machines[at].process else { return };
        if (self.now + at as u64).is_multiple_of(STEPS_PER_TICK) {
            process.member.hear_of_membership(self.checker.membership());
            process.member.tick();
        }
        self.flush(at);
    }

    fn flush(&mut self, at: usize) {
        let Some(process) = &mut self.machines[at].process else { return };
        let effects = process.member.flush();
        process.unsynced.extend(effects.write);
        process.checkpoint_request = process.checkpoint_request.or(effects.checkpoint_request);
        let is_judged = !self.suspects.contains(&at) || process.member.rejoin.min_term().is_some();
        let is_judged = is_judged && self.unjudged != Some(at);
        if is_judged {
            self.checker.inspect(&process.member, process.boot);
        }
        let entries = (self.busy != Some(at)).then(|| process.member.take_committed());
        for entry in entries.into_iter().flatten() {
            if is_judged {
                self.checker.delivered(&entry);
            }
            process.lineage.note(&entry);
            process.state.push(entry.data);
            assert_eq!(entry.index, process.state.len() as u64, "entries were skipped or repeated");
        }
        for (to, envelope) in &effects.messages {
            if let MessageBody::Pairing(PartnerPromiseMessage::Promise(promise, _)) = &envelope.body
            {
                process.promised.insert(promise.id, *to);
            }
        }
        process.promised.retain(|_, &mut holder| process.member.membership().includes(holder));
        for (to, envelope) in effects.messages {
            self.post(at, place(to), envelope);
        }
    }
}
