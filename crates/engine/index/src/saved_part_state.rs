//! A [`PartWithVisibility`] on disk, laid out so that a checkpoint writes little more than what is new.
//!
//! Commits keep ending versions in every live segment, however old, so a part's state is never
//! final. It is stored as a fixed initial state, in the *origin* file, plus the undo records of
//! later commits:
//!
//! ```text
//!   origin file      history files           in the manifest
//!   written once,    ████████  ████  █       ▪ the latest undo records, and which of the
//!   with the segment each twice the next       origin's writers are still unresolved
//! ```
//!
//! The changes of writers that were unresolved when the segment was written have a file of their
//! own, which the manifest drops with the last of those writers.
//!
//! The latest records are stored in the manifest, so that a part with few changes costs a
//! checkpoint no file and no fsync. When they grow they move to a history file, which absorbs the
//! preceding files that are not much larger. That keeps both the number of files and the number of
//! rewrites of each record small.
//!
//! Horizons do not trim these files. A side record stays in them exactly as long as its version
//! stays in the segment, and the same manifest drops both. The files cannot grow large, because
//! each record ends a version, and a segment with many dead versions is rewritten.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position, Writer};
use snapdex_planted_bugs::Bug;
use snapdex_schema::Mapping;
use snapdex_segment::{Part, Segment, View};

use crate::error::{IndexError, Result};
use crate::folder::{FileId, FileName, ReplicaFolder};
use crate::part_state::{PartSet, PartWithVisibility};
use crate::state::ReplicaProgress;
use crate::undo_log::UndoRecord;
use crate::unresolved_changes::UnresolvedChanges;

/// A file with this many records is never absorbed by another, so that each is cheap to hold in
/// memory.
const FULL_FILE_RECORDS: usize = 1 << 16;

/// A segment's entry in a manifest.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedPartState {
    pub id: FileId,
    pub set: PartSet,
    /// The origin's writers that are still unresolved, in order.
    writers: Vec<Writer>,
    /// The commits since the origin, oldest first.
    files: Vec<SavedUndoLogReference>,
    /// The rest of them.
    latest: Vec<Arc<UndoRecord>>,
}

/// The parameters for saving the parts of one checkpoint.
pub struct PartSaveParameters<'a> {
    pub folder: &'a ReplicaFolder,
    pub manifest: FileId,
    pub horizon: &'a Horizon,
    /// See [`ReplicaSizeThresholds::manifest_docs`](crate::ReplicaSizeThresholds::manifest_docs).
    pub manifest_docs: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct SavedUndoLogReference {
    /// The checkpoint that wrote it.
    manifest: FileId,
    records: usize,
}

/// A segment's state, as it was when the segment was written.
#[derive(Serialize, Deserialize)]
struct InitialPartState {
    /// The words of the newest view's bitmap.
    visible: Vec<u64>,
    undo_log: Vec<Arc<UndoRecord>>,
}

/// Writes the origin file of a new segment, and its unresolved changes if it has any.
pub fn write_initial_state(folder: &ReplicaFolder, part_state: &PartWithVisibility) -> Result<()> {
    let origin = InitialPartState {
        visible: part_state.newest.words().collect(),
        undo_log: part_state.undo_log.iter().cloned().collect(),
    };
    if !part_state.unresolved.is_empty() {
        folder.write(&FileName::Unresolved(part_state.id), &part_state.unresolved)?;
    }
    folder.write(&FileName::Origin(part_state.id), &origin)
}

impl SavedPartState {
    /// A segment of which only the origin has been saved.
    pub fn new(id: FileId, set: PartSet) -> Self {
        SavedPartState { id, set, writers: Vec::new(), files: Vec::new(), latest: Vec::new() }
    }

    /// Adds what has happened to `part_state` after `position`, which this entry is complete up to.
    pub fn update(
        mut self,
        context: &PartSaveParameters,
        part_state: &PartWithVisibility,
        position: Position,
    ) -> Result<Self> {
        self.writers = part_state.unresolved.writers().collect();
        self.latest.extend(part_state.unsaved_after(position).cloned());
        if Bug::SideRecordDroppedEarly.is_planted() {
            let is_needed =
                |record: &UndoRecord| context.horizon.needs(Position(0), record.position);
            self.latest.retain(|record| !record.delta.began.is_empty() || is_needed(record));
        }
        let docs: u64 = self.latest.iter().map(|record| record.delta.len()).sum();
        if docs > context.manifest_docs as u64 {
            self.file_latest(context)?;
        }
        Ok(self)
    }

    /// Reads the segment and its part state back, and checks them.
    pub fn load(
        &self,
        folder: &ReplicaFolder,
        mapping: &Arc<Mapping>,
        progress: &ReplicaProgress,
    ) -> Result<PartWithVisibility> {
        let path = folder.path(&FileName::Segment(self.id));
        let segment = Segment::open(&path, self.set.mapping(mapping))
            .map_err(|error| IndexError::from(error).or_missing())?;
        // Damage to a larger one is found when it is read, or by the scrubber.
        const MAX_BYTES_TO_VERIFY: u64 = 256 << 10;
        if segment.size_bytes() <= MAX_BYTES_TO_VERIFY {
            segment.verify()?;
        }
        let docs = segment.len();
        let mismatch = || IndexError::damaged(&path, "its saved state belongs to another segment");
        let checked = |records: Vec<Arc<UndoRecord>>| {
            let fit = records.iter().all(|record| record.delta.fits(docs));
            fit.then_some(records.into_iter()).ok_or_else(mismatch)
        };

        let InitialPartState { visible, undo_log } = folder.read(&FileName::Origin(self.id))?;
        let mut unresolved = match self.unresolved_name() {
            Some(name) => folder.read(&name)?,
            None => UnresolvedChanges::default(),
        };
        if visible.len() != docs.div_ceil(64) as usize || unresolved.docs().any(|doc| doc.0 >= docs)
        {
            return Err(mismatch());
        }
        unresolved.retain(|writer| self.writers.binary_search(&writer).is_ok());
        let visible = View::from_words(Part::Segment(Arc::new(segment)), visible);
        visible.part().segment().into_iter().try_for_each(Segment::expect_intact)?;
        let mut part_state =
            PartWithVisibility::new(self.id, visible, checked(undo_log)?.collect(), unresolved);
        // The origin can only end with lost commits, since it was written either before or after they
        // were undone.
        let is_lost = |record: &Arc<UndoRecord>| {
            progress.forks.iter().any(|fork| fork.skips(record.position))
        };
        let first_lost = part_state.undo_log.iter().find(|it| is_lost(it)).map(|it| it.position);
        if let Some(Position(first_lost)) = first_lost {
            part_state.undo_after(Position(first_lost - 1));
        }

        let filed = self.files.iter().map(|file| self.read(folder, file));
        for records in filed.chain([Ok(self.latest.clone())]) {
            checked(records?)?
                .filter(|it| !is_lost(it))
                .for_each(|record| part_state.record(record));
            part_state.mark_saved(Position(u64::MAX));
            part_state.trim(&progress.horizon);
        }
        Ok(part_state)
    }

    /// The files that it needs.
    pub fn names(&self) -> impl Iterator<Item = FileName> {
        let undo_log = self.files.iter().map(|file| self.history_name(file));
        [FileName::Segment(self.id), FileName::Origin(self.id)]
            .into_iter()
            .chain(self.unresolved_name())
            .chain(undo_log)
    }

    fn unresolved_name(&self) -> Option<FileName> {
        (!self.writers.is_empty()).then_some(FileName::Unresolved(self.id))
    }

    fn file_latest(&mut self, context: &PartSaveParameters) -> Result<()> {
        let PartSaveParameters { folder, manifest, .. } = *context;
        let mut records = std::mem::take(&mut self.latest);
        while let Some(absorbed) =
            self.files.pop_if(|file| file.records < FULL_FILE_RECORDS.min(2 * records.len()))
        {
            records.splice(..0, self.read(folder, &absorbed)?);
        }
        self.files.push(SavedUndoLogReference { manifest, records: records.len() });
        folder.write(&FileName::History { part: self.id, manifest }, &records)
    }

    fn read(
        &self,
        folder: &ReplicaFolder,
        file: &SavedUndoLogReference,
    ) -> Result<Vec<Arc<UndoRecord>>> {
        let name = self.history_name(file);
        let records: Vec<Arc<UndoRecord>> = folder.read(&name)?;
        if records.len() != file.records {
            return Err(IndexError::damaged(&folder.path(&name), "its length is wrong"));
        }
        Ok(records)
    }

    fn history_name(&self, file: &SavedUndoLogReference) -> FileName {
        FileName::History { part: self.id, manifest: file.manifest }
    }
}
