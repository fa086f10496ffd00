//! One group's log, as its member sees it: metadata for the whole log, and a cache of the newest
//! entries.
//!
//! ```text
//!   base │ run  │ run  │ run  │ run  │ run  │ last
//!        └────── only on disk ───────┴ cache ┘
//! ```
//!
//! A *run* is a sequence of entries of one term, about a megabyte at most. The runs give any
//! entry's term, and the approximate size of any range, without reading the disk, even just after a
//! restart. This log is ahead of the disk: an entry stays in the cache at least until it is synced.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use snapdex_protocol::{MemberId, Membership};

use super::history::{CheckpointOrigin, Lineage};
use super::log_id::LogId;
use super::wire;

const RUN_BYTES: u64 = 1 << 20;
/// Entries that are still wanted stay in the cache up to this size, if the process has room.
pub const MAX_CACHE_BYTES: u64 = 16 << 20;
/// A read from disk blocks every group, so each read is short, and a turn has only a few.
const COLD_READ_ENTRIES: u64 = 512;
const COLD_READS_PER_TURN: u8 = 2;

/// Reads entries that have been synced.
pub trait LogReader: Send {
    /// Reads entries from `low`: at least one, none at or after `high`, and about `max_bytes` at
    /// most.
    fn read(&self, low: u64, high: u64, max_bytes: u64) -> Vec<Entry>;
}

/// Raft's HardState. The commit index is usually saved only when something else has to be written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredHardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The entry at the commit index was committed in this term, or an earlier one.
    pub commit_term: u64,
    pub provenance: LogProvenance,
}

/// Where a log was last known to hold all that its member had acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogProvenance {
    /// The log is new, or its group does not wait after a loss, or an earlier release wrote it.
    #[default]
    Unrecorded,
    /// Nowhere yet: it began empty, in a group that may have had entries.
    Refilling,
    /// In the folder with this id. A copy of a folder has another id.
    WholeIn(u64),
    /// The same, since the whole group was restored from logs that ended before `new_term`.
    RestoredIn { folder: u64, new_term: u64 },
}

impl LogProvenance {
    /// The id of the folder in which the log was whole.
    pub fn folder(self) -> Option<u64> {
        match self {
            Self::Unrecorded | Self::Refilling => None,
            Self::WholeIn(folder) | Self::RestoredIn { folder, .. } => Some(folder),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RaftLogMetadata {
    /// The last entry that has been compacted away.
    pub base: LogId,
    runs: Vec<SameTermEntryRun>,
    /// The membership in force at the base, and those of later entries.
    memberships: Vec<Membership>,
    lineage: Lineage,
    /// The peers' checkpoints that the caller may have installed, and that the log has not confirmed.
    copies: Vec<CheckpointOrigin>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SameTermEntryRun {
    first: u64,
    term: u64,
    /// The total size of all entries that were ever appended before this run.
    offset_bytes: u64,
}

/// A group's log as it is found on disk at a start.
#[derive(Clone, Debug, Default)]
pub struct StoredLog {
    pub hard: StoredHardState,
    pub meta: RaftLogMetadata,
    pub last: u64,
}

/// One atomic write to a member's log.
#[derive(Debug)]
pub struct LogWrite {
    /// Whether the existing log is deleted first.
    pub reset: bool,
    /// These replace any entries from the first one's index on.
    pub entries: Vec<Entry>,
    pub hard: StoredHardState,
    /// The metadata, if it has changed. Entries up to its base may be deleted.
    pub meta: Option<RaftLogMetadata>,
}

pub struct GroupLog {
    /// As of the last write.
    pub hard: StoredHardState,
    meta: RaftLogMetadata,
    meta_changed: bool,
    last: u64,
    end_bytes: u64,
    /// Ends at `last`.
    cache: VecDeque<Entry>,
    cache_bytes: u64,
    pub max_cache_bytes: u64,
    log_reader: Box<dyn LogReader>,
    cold_reads: Cell<u8>,
}

impl RaftLogMetadata {
    /// The size of the entries, give or take a run.
    pub fn size_bytes(&self) -> u64 {
        let ends = self.runs.first().zip(self.runs.last());
        ends.map_or(0, |(first, last)| last.offset_bytes.saturating_sub(first.offset_bytes))
    }
}

impl StoredLog {
    /// Whether it is of folder format 6. A log that is being refilled may have no nonce yet either,
    /// if its source began in that format.
    pub fn predates_nonces(&self) -> bool {
        self.last > 0
            && self.meta.lineage.starts().is_empty()
            && self.hard.provenance != LogProvenance::Refilling
    }

    /// Whether the hard state, the metadata and the last index agree.
    pub fn is_consistent(&self) -> bool {
        let RaftLogMetadata { base, runs, memberships, lineage, .. } = &self.meta;
        let covered = runs.first().map_or(self.last == base.index, |s| s.first <= base.index + 1);
        covered
            && lineage.fits(LogId { term: self.hard.term, index: self.last })
            && memberships.iter().all(|m| m.is_well_formed() && m.index <= self.last)
            && runs.last().is_none_or(|run| run.first <= self.last)
            && (base.index..=self.last).contains(&self.hard.commit)
    }
}

impl GroupLog {
    pub fn new(stored: StoredLog, log_reader: Box<dyn LogReader>) -> Self {
        GroupLog {
            hard: stored.hard,
            end_bytes: stored.meta.runs.last().map_or(0, |run| run.offset_bytes),
            meta: stored.meta,
            meta_changed: false,
            last: stored.last,
            cache: VecDeque::new(),
            cache_bytes: 0,
            max_cache_bytes: MAX_CACHE_BYTES,
            log_reader,
            cold_reads: Cell::new(0),
        }
    }

    pub fn base(&self) -> LogId {
        self.meta.base
    }

    pub fn memberships(&self) -> &[Membership] {
        &self.meta.memberships
    }

    /// Memberships are updated together with the `raft` crate's log, and not at the end of the
    /// turn.
    pub fn memberships_mut(&mut self) -> &mut Vec<Membership> {
        self.meta_changed = true;
        &mut self.meta.memberships
    }

    pub fn lineage(&self) -> &Lineage {
        &self.meta.lineage
    }

    /// Like the memberships, the lineage is updated together with the `raft` crate's log.
    pub fn lineage_mut(&mut self) -> &mut Lineage {
        self.meta_changed = true;
        &mut self.meta.lineage
    }

    pub fn copies(&self) -> &[CheckpointOrigin] {
        &self.meta.copies
    }

    pub fn copies_mut(&mut self) -> &mut Vec<CheckpointOrigin> {
        self.meta_changed = true;
        &mut self.meta.copies
    }

    /// The metadata, if it has changed since this was last called.
    pub fn take_meta(&mut self) -> Option<RaftLogMetadata> {
        std::mem::take(&mut self.meta_changed).then(|| self.meta.clone())
    }

    /// The write that brings the disk up to this log.
    ///
    /// A log that has been compacted to nothing is reset too. The disk may still hold entries that were
    /// overwritten, and once those that replaced them are gone, nothing else would say so.
    pub fn write(
        &self,
        was_reset: bool,
        entries: Vec<Entry>,
        meta: Option<RaftLogMetadata>,
    ) -> LogWrite {
        let is_emptied = meta.is_some() && self.last == self.base().index;
        LogWrite { reset: was_reset || is_emptied, entries, hard: self.hard, meta }
    }

    /// Appends `entries`, in place of any at their indexes or later.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        while self.meta.runs.pop_if(|run| run.first >= first.index).is_some() {
            self.meta_changed = true;
        }
        while let Some(entry) = self.cache.pop_back_if(|entry| entry.index >= first.index) {
            self.cache_bytes -= size_bytes(&entry);
        }
        for entry in entries {
            let continues = |run: &SameTermEntryRun| {
                run.term == entry.term && self.end_bytes - run.offset_bytes < RUN_BYTES
            };
            if !self.meta.runs.last().is_some_and(continues) {
                let run = SameTermEntryRun {
                    first: entry.index,
                    term: entry.term,
                    offset_bytes: self.end_bytes,
                };
                self.meta.runs.push(run);
                self.meta_changed = true;
            }
            self.last = entry.index;
            self.end_bytes += size_bytes(entry);
            self.cache_bytes += size_bytes(entry);
            self.cache.push_back(entry.clone());
        }
    }

    /// Drops every entry, and continues after `base`.
    pub fn reset(&mut self, base: LogId) {
        (self.meta.base, self.meta.runs, self.meta_changed) = (base, Vec::new(), true);
        (self.last, self.cache, self.cache_bytes) = (base.index, VecDeque::new(), 0);
    }

    /// Drops the entries up to `index`, which must be synced.
    pub fn compact(&mut self, index: u64) {
        if index > self.base().index {
            let run = self.run_of(index);
            self.meta.base = LogId { term: self.meta.runs[run].term, index };
            self.meta.runs.drain(..run);
            let begun = self.meta.memberships.partition_point(|m| m.index <= index);
            self.meta.memberships.drain(..begun.saturating_sub(1));
            self.meta.lineage.trim(index);
            self.meta_changed = true;
            self.evict(index, index);
        }
    }

    /// Evicts entries up to `synced` from the cache, if they are at or before `unwanted` or the
    /// cache is full.
    pub fn evict(&mut self, synced: u64, unwanted: u64) {
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            entry.index <= synced
                && (entry.index <= unwanted || self.cache_bytes > self.max_cache_bytes)
        }) {
            self.cache_bytes -= size_bytes(&entry);
        }
        if self.cache.is_empty() {
            self.cache.shrink_to(64);
        }
    }

    pub fn has_cached_entries(&self) -> bool {
        !self.cache.is_empty()
    }

    /// Resets the limit on reads from disk, for the next turn.
    pub fn end_turn(&self) {
        self.cold_reads.set(0);
    }

    /// The size of the entries after `index`, overstated by one run at most.
    pub fn bytes_after(&self, index: u64) -> u64 {
        if index >= self.last { 0 } else { self.end_bytes - self.offset_bytes(index + 1) }
    }

    /// The highest index to compact to that keeps at least `bytes` of the entries up to `index`.
    pub fn compaction_point(&self, index: u64, bytes: u64) -> u64 {
        if bytes == 0 {
            return index;
        }
        let runs = &self.meta.runs;
        let end = self.offset_bytes(index);
        let early_enough = runs.partition_point(|s| s.offset_bytes.saturating_add(bytes) <= end);
        runs[..early_enough].last().map_or(0, |run| run.first - 1)
    }

    /// The entries from `low`, which is after the base: at least one, and none from `high` on.
    pub fn read(&self, low: u64, high: u64, max_bytes: u64) -> Vec<Entry> {
        let cached = self.first_cached();
        if low < cached {
            let high = high.min(cached).min(low + COLD_READ_ENTRIES);
            return self.log_reader.read(low, high, max_bytes);
        }
        let mut total = 0;
        let fits = |entry: &&Entry| {
            total += size_bytes(entry);
            entry.index == low || total <= max_bytes
        };
        let range = (low - cached) as usize..(high - cached) as usize;
        self.cache.range(range).take_while(fits).cloned().collect()
    }

    fn first_cached(&self) -> u64 {
        self.last + 1 - self.cache.len() as u64
    }

    fn run_of(&self, index: u64) -> usize {
        self.meta.runs.partition_point(|run| run.first <= index).saturating_sub(1)
    }

    fn offset_bytes(&self, index: u64) -> u64 {
        self.meta.runs.get(self.run_of(index)).map_or(self.end_bytes, |s| s.offset_bytes)
    }
}

fn size_bytes(entry: &Entry) -> u64 {
    (size_of::<Entry>() + entry.data.len()) as u64
}

impl raft::Storage for GroupLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let StoredHardState { term, vote, commit, .. } = self.hard;
        let hard_state = HardState { term, vote, commit, ..Default::default() };
        Ok(RaftState::new(hard_state, ConfState::default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base().index {
            return Err(StorageError::Compacted.into());
        }
        if low < self.first_cached() && context.can_async() {
            if self.cold_reads.get() == COLD_READS_PER_TURN {
                return Err(StorageError::LogTemporarilyUnavailable.into());
            }
            self.cold_reads.update(|reads| reads + 1);
        }
        Ok(self.read(low, high, max_bytes.into().unwrap_or(u64::MAX)))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.base().index => Err(StorageError::Compacted.into()),
            _ if index == self.base().index => Ok(self.base().term),
            _ if index > self.last => Err(StorageError::Unavailable.into()),
            _ => Ok(self.meta.runs[self.run_of(index)].term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last)
    }

    fn snapshot(&self, _at_least: u64, to: u64) -> raft::Result<Snapshot> {
        match self.base().index {
            0 => Err(StorageError::SnapshotTemporarilyUnavailable.into()),
            _ => Ok(wire::snapshot(self.base(), MemberId(to))),
        }
    }
}
