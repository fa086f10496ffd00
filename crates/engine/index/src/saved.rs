//! A ledger on disk, laid out so that a checkpoint writes little more than what is new.
//!
//! Commits keep ending versions in every live segment, however old, so no ledger is ever finished.
//! But a ledger is a fixed *origin* plus the commits since, and is stored that way:
//!
//! ```text
//!   origin file      history files           in the manifest
//!   written once,    ████████  ████  █       ▪ the latest effects, and which of the
//!   with the segment each twice the next       origin's writers are still unresolved
//! ```
//!
//! The latest effects ride in the manifest, so that a quiet part costs a checkpoint no file and no
//! fsync. When they grow they move to a file, which swallows the files before it that are not much
//! larger. That keeps both the number of files and the rewrites of each effect small.
//!
//! No horizon trims these files. A side record stays in them for just as long as its version stays
//! in the segment, and the manifest that stops naming the one stops naming the other. They cannot
//! grow far, because each effect ends a version, and a segment with many dead is rewritten.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Horizon, Position, Writer};
use snapdex_planted_bugs::Bug;
use snapdex_schema::Mapping;
use snapdex_segment::{Part, Segment};

use crate::doc_set::DocSet;
use crate::error::{IndexError, Result};
use crate::folder::{FileId, Folder, Name};
use crate::history::Effect;
use crate::ledger::Ledger;
use crate::unresolved::Unresolved;

/// A file with this many effects is swallowed by no other, so that each is cheap to hold in memory.
const FULL_FILE_EFFECTS: usize = 1 << 16;

/// A segment's entry in a manifest.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedLedger {
    pub id: FileId,
    /// The origin's writers that are still unresolved, in order.
    writers: Vec<Writer>,
    /// The commits since the origin, oldest first.
    files: Vec<HistoryFile>,
    /// The rest of them.
    latest: Vec<Arc<Effect>>,
}

/// What all the ledgers of one checkpoint are saved with.
pub struct Saving<'a> {
    pub folder: &'a Folder,
    pub manifest: FileId,
    pub horizon: &'a Horizon,
    /// See [`Limits::manifest_docs`](crate::Limits::manifest_docs).
    pub manifest_docs: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct HistoryFile {
    /// The checkpoint that wrote it.
    manifest: FileId,
    effects: usize,
}

/// A segment's ledger, as it was when the segment was written.
#[derive(Serialize, Deserialize)]
struct Origin {
    visible: DocSet,
    history: Vec<Arc<Effect>>,
    unresolved: Unresolved,
}

/// Writes the origin of a new segment.
pub fn write_origin(folder: &Folder, ledger: &Ledger) -> Result<()> {
    let origin = Origin {
        visible: DocSet::of(&ledger.newest),
        history: ledger.history.iter().cloned().collect(),
        unresolved: ledger.unresolved.clone(),
    };
    folder.write(&Name::Origin(ledger.id), &origin)
}

impl SavedLedger {
    /// A segment of which only the origin has been saved.
    pub fn new(id: FileId) -> Self {
        SavedLedger { id, writers: Vec::new(), files: Vec::new(), latest: Vec::new() }
    }

    /// Adds what has happened to `ledger` after `position`, which this entry is complete up to.
    pub fn update(mut self, saving: &Saving, ledger: &Ledger, position: Position) -> Result<Self> {
        self.writers = ledger.unresolved.writers().collect();
        self.latest.extend(ledger.news_after(position).cloned());
        if Bug::SideRecordDroppedEarly.is_planted() {
            let is_needed = |effect: &Effect| saving.horizon.needs(Position(0), effect.position);
            self.latest.retain(|effect| !effect.delta.began.is_empty() || is_needed(effect));
        }
        let docs: u64 = self.latest.iter().map(|effect| effect.delta.len()).sum();
        if docs > saving.manifest_docs as u64 {
            self.file_latest(saving)?;
        }
        Ok(self)
    }

    /// Reads the segment and its ledger back, and checks them.
    pub fn load(
        &self,
        folder: &Folder,
        mapping: &Arc<Mapping>,
        horizon: &Horizon,
    ) -> Result<Ledger> {
        let path = folder.path(&Name::Segment(self.id));
        let segment = Segment::open(&path, mapping.clone())
            .map_err(|error| IndexError::from(error).or_missing())?;
        let docs = segment.len();
        let mismatch = || IndexError::damaged(&path, "its ledger is that of another segment");
        let checked = |effects: Vec<Arc<Effect>>| {
            let fit = effects.iter().all(|effect| effect.delta.fits(docs));
            fit.then_some(effects.into_iter()).ok_or_else(mismatch)
        };

        let Origin { visible, history, mut unresolved } = folder.read(&Name::Origin(self.id))?;
        if !visible.fits(docs) || unresolved.docs().any(|doc| doc.0 >= docs) {
            return Err(mismatch());
        }
        unresolved.retain(|writer| self.writers.binary_search(&writer).is_ok());
        let visible = visible.into_view(Part::Segment(Arc::new(segment)));
        let mut ledger = Ledger::new(self.id, visible, checked(history)?.collect(), unresolved);

        let filed = self.files.iter().map(|file| self.read(folder, file));
        for effects in filed.chain([Ok(self.latest.clone())]) {
            checked(effects?)?.for_each(|effect| ledger.record(effect));
            ledger.forget_news(Position(u64::MAX));
            ledger.trim(horizon);
        }
        Ok(ledger)
    }

    /// The files that it needs.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        let history = self.files.iter().map(|file| self.history_name(file));
        [Name::Segment(self.id), Name::Origin(self.id)].into_iter().chain(history)
    }

    fn file_latest(&mut self, saving: &Saving) -> Result<()> {
        let Saving { folder, manifest, .. } = *saving;
        let mut effects = std::mem::take(&mut self.latest);
        while let Some(swallowed) =
            self.files.pop_if(|file| file.effects < FULL_FILE_EFFECTS.min(2 * effects.len()))
        {
            effects.splice(..0, self.read(folder, &swallowed)?);
        }
        self.files.push(HistoryFile { manifest, effects: effects.len() });
        folder.write(&Name::History { part: self.id, manifest }, &effects)
    }

    fn read(&self, folder: &Folder, file: &HistoryFile) -> Result<Vec<Arc<Effect>>> {
        let name = self.history_name(file);
        let effects: Vec<Arc<Effect>> = folder.read(&name)?;
        if effects.len() != file.effects {
            return Err(IndexError::damaged(&folder.path(&name), "its length is wrong"));
        }
        Ok(effects)
    }

    fn history_name(&self, file: &HistoryFile) -> Name {
        Name::History { part: self.id, manifest: file.manifest }
    }
}
