//! One simulated process: its disk, the writes on their way there, its member and its caller.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb::Entry;
use snapdex_protocol::{MemberId, Membership};

use crate::member::{
    CheckpointRequest, Lineage, LogReader, LogWrite, Member, MemberConfig, StoredLog,
};
use crate::types::Completeness;

/// All that survives a crash.
#[derive(Clone, Default)]
pub struct Disk {
    stored: StoredLog,
    entries: BTreeMap<u64, Entry>,
    /// The caller's state is simply the data of every entry so far.
    pub checkpoint: Vec<Bytes>,
    pub lineage: Lineage,
    /// Stands for the age of the folder, which differs in a copy.
    pub folder: u64,
    /// A committed membership that the caller has heard of.
    pub heard: Option<Membership>,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Arc<Mutex<Disk>>,
    pub process: Option<Process>,
}

pub struct Process {
    pub member: Member,
    pub boot: u64,
    pub state: Vec<Bytes>,
    pub lineage: Lineage,
    pub unsynced: VecDeque<LogWrite>,
    pub checkpoint_request: Option<CheckpointRequest>,
    /// The ids of the pairing promises that this boot has given or repeated, with their holders.
    /// It may forget a broken one once its holder has left the group.
    pub promised: BTreeMap<u64, MemberId>,
}

impl Disk {
    /// What is left when a member is deleted because `membership` does not have it.
    pub fn deleted(membership: Membership) -> Disk {
        Disk { heard: Some(membership), ..Disk::default() }
    }

    /// The number of the latest proposal that its log covers. A checkpoint that is ahead of the log
    /// does not count, because a running member shows its peers only the log's history.
    pub fn last_proposal(&self) -> Option<u64> {
        let number = |data: &Bytes| str::from_utf8(data).ok()?.parse().ok();
        let logged = self.entries.values().rev().find_map(|entry| number(&entry.data));
        let compacted = self.checkpoint.iter().take(self.stored.meta.base.index as usize);
        logged.or_else(|| compacted.rev().find_map(number))
    }

    pub fn term(&self) -> u64 {
        self.stored.hard.term
    }

    pub fn commit(&self) -> u64 {
        self.stored.hard.commit
    }

    /// The same files in another folder.
    pub fn copied(&self) -> Disk {
        Disk { folder: self.folder + 1, ..self.clone() }
    }

    /// What is left when the log is damaged.
    pub fn without_log(&self) -> Disk {
        Disk { stored: StoredLog::default(), entries: BTreeMap::new(), ..self.copied() }
    }

    fn write(&mut self, write: LogWrite) {
        if write.reset {
            self.entries.clear();
        }
        if let Some(first) = write.entries.first() {
            self.entries.split_off(&first.index);
        }
        self.entries.extend(write.entries.into_iter().map(|entry| (entry.index, entry)));
        self.stored.hard = write.hard;
        if let Some(meta) = write.meta {
            self.entries = self.entries.split_off(&(meta.base.index + 1));
            self.stored.meta = meta;
        }
        self.stored.last = self.stored.meta.base.index + self.entries.len() as u64;
        assert!(
            self.entries.last_key_value().is_none_or(|(&last, _)| last == self.stored.last),
            "a gap"
        );
        assert!(self.stored.is_consistent());
    }
}

impl LogReader for Arc<Mutex<Disk>> {
    fn read(&self, low: u64, high: u64, _max_bytes: u64) -> Vec<Entry> {
        let disk = self.lock();
        (low..high.min(low + 20)).map(|index| disk.entries[&index].clone()).collect()
    }
}

impl Machine {
    pub fn start(&mut self, setup: MemberConfig, is_irreplaceable: bool) {
        let Disk { stored, checkpoint: state, lineage, folder, .. } = self.disk.lock().clone();
        let boot = setup.boot;
        let setup = MemberConfig {
            applied: state.len() as u64,
            lineage: is_irreplaceable.then(|| lineage.clone()),
            folder: is_irreplaceable.then_some(folder),
            ..setup
        };
        let mut member = Member::new(setup, stored, Box::new(self.disk.clone())).unwrap();
        member.set_completeness(Completeness::Complete);
        self.process = Some(Process {
            member,
            boot,
            state,
            lineage,
            unsynced: VecDeque::new(),
            checkpoint_request: None,
            promised: BTreeMap::new(),
        });
    }

    /// Kills the process. The first `lucky` of its unsynced writes reach the disk all the same.
    pub fn crash(&mut self, lucky: usize) {
        for write in self.process.take().into_iter().flat_map(|p| p.unsynced).take(lucky) {
            self.disk.lock().write(write);
        }
    }

    pub fn sync(&mut self, writes: usize) {
        let Some(process) = &mut self.process else { return };
        for write in process.unsynced.drain(..writes.min(process.unsynced.len())) {
            self.disk.lock().write(write);
            process.member.synced();
        }
    }

    pub fn checkpoint(&mut self) {
        let Some(process) = &mut self.process else { return };
        self.disk.lock().checkpoint = process.state.clone();
        self.disk.lock().lineage = process.lineage.clone();
        process.member.checkpointed(process.state.len() as u64);
    }

    /// Replaces the caller's state with a peer's checkpoint.
    pub fn install(&mut self, checkpoint: Vec<Bytes>, lineage: Lineage) {
        let Some(process) = &mut self.process else { return };
        process.state = checkpoint.clone();
        process.lineage = lineage.clone();
        let mut disk = self.disk.lock();
        (disk.checkpoint, disk.lineage) = (checkpoint, lineage);
    }
}
