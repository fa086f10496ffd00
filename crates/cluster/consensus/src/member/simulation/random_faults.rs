//! Random faults: a bad network, slow disks, crashes, and lost or rolled-back disks on a minority.
//! Where there are spare machines, the target membership keeps changing too, often before it has been
//! reached. In some runs the whole group is also restored, and the disks that a minority later gets
//! are from any history.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::machine::Disk;
use super::simulated_group::{GroupBackup, PacketFate, STEPS_PER_SECOND, SimulatedGroup, id};
use crate::types::{Options, StartMode};

pub struct RandomFaultInjector {
    pub world: SimulatedGroup,
    backups: Vec<Vec<Disk>>,
    /// Those that have lost something since all who did were last whole.
    pub damaged: BTreeSet<usize>,
    /// Whether any of them has rejoined since.
    has_damaged_rejoined: bool,
    /// The chance of a fault in a step.
    pub fury: f64,
    /// The fewest voters that the group ever has.
    pub size: usize,
    /// Whether callers hear of memberships from elsewhere, and delete members that were removed.
    has_map: bool,
    /// Whether members are told who is down, and so pair up.
    has_monitors: bool,
    /// Some runs with a witness keep their disks, since the checker can then ask for more.
    pub loses_disks: bool,
    /// The members that failure detectors call down, truly or not.
    suspected: Vec<usize>,
    /// The moments that the whole group may be restored to, if this run has restores.
    pub restore_points: Option<Vec<GroupBackup>>,
    /// From a restore until every disk has a proposal of the new history: the last proposal before it.
    pub restored_after: Option<u64>,
    /// The members that have not recovered since the last restore, so that their disks are still copies.
    pub copies: BTreeSet<usize>,
}

impl RandomFaultInjector {
    pub fn new(seed: u64, size: usize, spares: usize, has_witness: bool) -> RandomFaultInjector {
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

    pub fn step(&mut self) {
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
    pub fn commit_without_a_minority(&mut self) {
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
