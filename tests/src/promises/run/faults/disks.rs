//! Faults of disks: lost power, lost memory of votes, damage, lack of room and failed syncs.
//!
//! At most one store and one node lose synced data between two times that the cluster is green.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::postgres::ending_the_relay;
use super::{FaultInjector, copy_folder, names, ways, without};
use crate::promises::history::Micros;
use crate::promises::history::ProcessFaultState;
use crate::promises::run::{Fault, HASTY};
use crate::{DiskBehavior, Signal};

const BAD_DISKS: [DiskBehavior; 3] =
    [DiskBehavior::Low, DiskBehavior::Full, DiskBehavior::SyncFails];

/// The kinds of file that are damaged, by a part of their paths. Segments matter most to answers.
const DAMAGED: [&str; 10] = [
    ".segment",
    ".segment",
    ".segment",
    "shards/",
    "log/",
    "log/",
    "checkpoint",
    "checkpoint",
    "map",
    "identity.json",
];

impl FaultInjector<'_> {
    pub(super) fn power_cut(&mut self, all: &[&str]) -> Result<()> {
        let one = self.aim()?;
        let victims = match self.rng.random_range(0..3) {
            0 => vec![one],
            1 => self.peers_of(one),
            _ => all[..self.rng.random_range(2..all.len())].to_vec(),
        };
        self.cut_power(Fault::PowerCut, &victims)
    }

    pub(super) fn cut_power(&mut self, fault: Fault, victims: &[&str]) -> Result<()> {
        victims.iter().try_for_each(|name| self.machines.watch(name))?;
        thread::sleep(HASTY / 2);
        self.idle(2000);
        self.note(fault, victims);
        match fault {
            Fault::Blackout => self.kill_all()?,
            _ => victims.iter().try_for_each(|name| self.switch_off(name))?,
        }
        victims.iter().try_for_each(|name| self.lose_unsynced(name))?;
        self.restart_slowly(victims)
    }

    /// The last commits are on two members of three. One of those forgets them and the other is cut
    /// off, so if the first votes, the member that never had them can be elected.
    pub(super) fn stale_disk_election(&mut self, all: &[&str]) -> Result<()> {
        let one = self.aim_at_a_disk()?;
        let empty = self.rng.random_bool(0.3);
        let mut peers = self.peers_of(one);
        peers.shuffle(&mut self.rng);
        let laggard = peers[0];
        let forgetter = peers[1];
        let keepers = &peers[2..];
        let copy = (!empty).then(|| self.older_copy(forgetter)).transpose()?;
        self.note(Fault::StaleDiskElection, &["lagging", laggard]);
        self.cut([ways(&[laggard], all), ways(all, &[laggard])].concat());
        let lags_from = self.shared.now();
        self.progress(&[laggard])?;
        self.idle(1000);
        self.forget(laggard, lags_from, forgetter, keepers, copy, all)
    }

    /// Cuts off the `keepers`, and gives `forgetter` the folder `copy` or else an empty one. It can
    /// then reach only `laggard`, which has missed commits, and is started if it is down.
    pub(super) fn forget(
        &mut self,
        laggard: &str,
        lags_from: Micros,
        forgetter: &str,
        keepers: &[&str],
        copy: Option<PathBuf>,
        all: &[&str],
    ) -> Result<()> {
        let lag = self.shared.since(lags_from);
        let witness = self.witness();
        let rest = without(all, keepers);
        self.note(
            Fault::StaleDiskElection,
            &[if copy.is_none() { "empty" } else { "older" }, forgetter],
        );
        let apart = [ways(keepers, &rest), ways(&rest, keepers)].concat();
        self.cut(apart.clone());
        self.kill(forgetter).and_then(|()| self.cluster.wipe(forgetter))?;
        if let Some(copy) = copy {
            copy_folder(&copy, &self.cluster.process(forgetter)?.dir)?;
        }
        self.network.heal_all_but(&apart, true);
        self.mark(laggard, ProcessFaultState::Sound);
        self.restart(forgetter)?;
        if !self.cluster.process(laggard)?.is_alive() {
            self.restart(laggard)?;
        }
        thread::sleep(HASTY);
        let undo = |this: &mut Self| {
            this.heal();
            Ok(())
        };
        if keepers.len() == 1 {
            self.hold_outage(witness, undo)?;
            if self.nodes().contains(&laggard) {
                let mut record = self.shared.record();
                let began = record.outages.last().expect("it has just been recorded").from;
                record.lags.insert(began, lag);
            }
            return Ok(());
        }
        thread::sleep(HASTY);
        undo(self)
    }

    pub(super) fn damage_down(&mut self) -> Result<()> {
        let name = self.aim_at_a_disk()?;
        self.kill(name)?;
        self.damage(Fault::DamageDown, name)?;
        self.restart_slowly(&[name])
    }

    pub(super) fn damage_running(&mut self) -> Result<()> {
        let name = self.aim_at_a_disk()?;
        // A search that ends within another program's write is known to be unprotected.
        self.pause(name)?;
        self.damage(Fault::DamageRunning, name)?;
        self.resume(name)?;
        self.mark(name, ProcessFaultState::BadDisk);
        thread::sleep(HASTY);
        self.idle(5000);
        self.recover()?;
        // Some damage is found only at a start, and must not be left to add to the next fault's.
        self.kill(name).and_then(|()| self.restart(name))
    }

    pub(super) fn bad_disk(&mut self) -> Result<()> {
        let name = self.aim_at_a_disk()?;
        let disk = self.pick(&BAD_DISKS);
        let power_cut = self.rng.random_bool(0.3);
        self.note(Fault::BadDisk, &[&format!("{disk:?}"), name]);
        if power_cut {
            self.machines.watch(name)?;
        }
        self.set_disk(name, disk)?;
        thread::sleep(HASTY);
        self.progress(&[])?;
        self.idle(1500);
        if !power_cut {
            return self.set_disk(name, DiskBehavior::Sound);
        }
        self.note(Fault::PowerCut, &[name]);
        self.kill(name).and_then(|()| self.lose_unsynced(name))?;
        self.set_disk(name, DiskBehavior::Sound).and_then(|()| self.restart(name))
    }

    pub(super) fn bad_disks(&mut self, nodes: &[&str]) -> Result<()> {
        let of_stores = self.rng.random();
        let disk = self.pick(&BAD_DISKS);
        let witness = self.witness();
        let of_stores = of_stores && !self.shared.plan.postgres;
        let mut group = if of_stores { names(self.cluster.stores()) } else { nodes.to_vec() };
        group.shuffle(&mut self.rng);
        let victims = &group[self.rng.random_range(0..2)..];
        let from = self.shared.now();
        self.note(Fault::BadDisks, &[&[format!("{disk:?}").as_str()], victims].concat());
        victims.iter().try_for_each(|name| self.set_disk(name, disk))?;
        let undo = |this: &mut Self| {
            victims.iter().try_for_each(|it| this.set_disk(it, DiskBehavior::Sound))
        };
        // A disk that is only low still keeps what it is given, so a commit breaks no promise.
        let undone = if matches!(disk, DiskBehavior::Low) {
            thread::sleep(2 * HASTY);
            self.idle(2000);
            undo(self)
        } else {
            self.hold_outage(witness, undo)
        };
        let recovered = undone.and_then(|()| self.recover());
        if of_stores && !matches!(disk, DiskBehavior::SyncFails) {
            self.shared.record().shortages.push(self.shared.since(from));
        }
        recovered
    }

    pub(super) fn pile_up(&mut self, nodes: &[&str], all: &[&str]) -> Result<()> {
        let mut stores = names(self.cluster.stores());
        stores.shuffle(&mut self.rng);
        let (losers, failing) = match self.shared.plan.postgres {
            true => (vec![nodes[0]], nodes[1]),
            false => (vec![stores[0], nodes[0]], self.pick(&[stores[1], nodes[1]])),
        };
        let disk = self.pick(&BAD_DISKS);
        let from = self.shared.now();
        let mut cut = ways(all, all);
        cut.retain(|_| self.rng.random_bool(0.15));
        for &name in &losers {
            self.kill(name)?;
            if self.rng.random() {
                self.damage(Fault::PileUp, name)?;
            } else {
                self.note(Fault::PileUp, &["empty", name]);
                self.cluster.wipe(name)?;
            }
        }
        self.note(Fault::PileUp, &[&format!("{disk:?}"), failing, &format!("cut {cut:?}")]);
        self.set_disk(failing, disk)?;
        self.cut(cut);
        self.restart_slowly(&losers)?;
        thread::sleep(HASTY);
        let others = without(all, &[failing]);
        (0..3).try_for_each(|_| self.gust(&others, all))?;
        let recovered = self.set_disk(failing, DiskBehavior::Sound).and_then(|()| self.recover());
        if stores.contains(&failing) && !matches!(disk, DiskBehavior::SyncFails) {
            self.shared.record().shortages.push(self.shared.since(from));
        }
        recovered
    }

    /// Kills a process, and PostgreSQL's children before they can notice.
    fn switch_off(&self, name: &str) -> Result<()> {
        if !self.is_postgres(name) {
            return self.kill(name);
        }
        ending_the_relay(self.shared, || {
            self.pause(name)?;
            self.cluster.process(name)?.signal_children(Signal::SIGKILL);
            self.mark(name, ProcessFaultState::Down);
            self.cluster.kill(name)
        })
    }

    fn lose_unsynced(&mut self, name: &str) -> Result<()> {
        let kept = self.pick(&[0.0, 0.0, 0.3, 0.7]);
        self.machines.cut_power(self.cluster.process(name)?, kept).map(drop)
    }

    /// Damages a few files of a process that is not running just now.
    fn damage(&mut self, fault: Fault, name: &str) -> Result<()> {
        // Which files there are depends on timing, so they get their own random number generator.
        let process = self.cluster.process(name)?;
        let mut rng = StdRng::from_rng(&mut self.rng);
        let wanted = self.pick(&[1, 1, 2, 8]);
        let mut done = vec![name.to_string()];
        for _ in 0..100 {
            let kind = DAMAGED[rng.random_range(0..DAMAGED.len())];
            let files = process.files();
            let inside = files.iter().filter_map(|it| it.strip_prefix(&process.dir).ok()?.to_str());
            let fitting = inside.filter(|it| it.contains(kind) && !it.starts_with("damaged"));
            let Some(&file) = Vec::from_iter(fitting).choose(&mut rng) else { continue };
            done.extend(
                spoil(&process.dir.join(file), &mut rng)?.map(|how| format!("{file}:{how}")),
            );
            if done.len() > wanted {
                break;
            }
        }
        self.note(fault, &[&done.join(" ")]);
        Ok(())
    }
}

/// Changes a file, cuts it short or deletes it, and says which, unless it is empty.
pub(super) fn spoil(path: &Path, rng: &mut StdRng) -> Result<Option<String>> {
    let bytes = fs::read(path)?;
    // A log's file may end in a long run of zeros, which is room and not data.
    let Some(last) = bytes.iter().rposition(|byte| *byte != 0) else { return Ok(None) };
    let file = File::options().write(true).open(path)?;
    let at = rng.random_range(0..=last);
    let how = match rng.random_range(0..5) {
        0 => fs::remove_file(path).map(|()| "deleted"),
        1 => file.set_len(at as u64).map(|()| "cut"),
        2 => file.write_all_at(&vec![0; 4096.min(last + 1 - at)], at as u64).map(|()| "zeroed"),
        _ => file.write_all_at(&[bytes[at] ^ 1 << (at % 8)], at as u64).map(|()| "flipped"),
    }?;
    Ok(Some(format!("{how}@{at}/{}", bytes.len())))
}
