//! A ledger on disk, laid out so that a checkpoint writes little more than what is new.
//!
//! Commits keep ending versions in every segment, however old, so no ledger is ever finished. But a
//! ledger is a fixed *origin* plus a history that only grows, and is stored that way:
//!
//! ```text
//!   origin file      history files           in the manifest
//!   written once,    ████████  ████  █       ▪ the latest effects, and which of the
//!   with the segment each twice the next       origin's writers are still unresolved
//! ```
//!
//! The latest effects ride in the manifest, so that a quiet part costs a checkpoint no file and no
//! fsync. When they grow they move to a file, which swallows the files before it that are not much
//! larger. That keeps both the number of files and the rewrites of each effect logarithmic.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Writer;
use snapdex_schema::Mapping;
use snapdex_segment::{Part, Segment};

use crate::doc_set::DocSet;
use crate::error::{IndexError, Result};
use crate::folder::{FileId, Folder, Name};
use crate::history::{Effect, History};
use crate::ledger::Ledger;
use crate::unresolved::Unresolved;

/// A segment's entry in a manifest.
#[derive(Serialize, Deserialize)]
pub struct SavedLedger {
    pub id: FileId,
    /// The origin's writers that are still unresolved, in order.
    writers: Vec<Writer>,
    /// The history, oldest first.
    files: Vec<HistoryFile>,
    /// The rest of the history.
    latest: Vec<Arc<Effect>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct HistoryFile {
    /// The checkpoint that wrote it.
    manifest: FileId,
    effects: usize,
}

/// What never changes in a segment's ledger.
#[derive(Serialize, Deserialize)]
struct Origin {
    /// What was visible before the first effect in its history.
    visible: DocSet,
    /// The changes that were unresolved when it was written.
    unresolved: Unresolved,
}

/// Writes the origin of a new segment.
pub fn write_origin(folder: &Folder, ledger: &Ledger) -> Result<()> {
    let mut visible = DocSet::of(&ledger.newest);
    for effect in ledger.history.iter().rev() {
        visible.extend(effect.delta.ended.iter().copied());
        visible.remove(effect.delta.began.iter().copied());
    }
    let origin = Origin { visible, unresolved: ledger.unresolved.clone() };
    folder.write(&Name::Origin(ledger.id), &origin)
}

impl SavedLedger {
    /// Writes what `previous` lacks of `ledger`, for the checkpoint `manifest`.
    pub fn save(
        folder: &Folder,
        manifest: FileId,
        ledger: &Ledger,
        previous: Option<&SavedLedger>,
        manifest_docs: usize,
    ) -> Result<Self> {
        let mut files = previous.map_or_else(Vec::new, |previous| previous.files.clone());
        let unfiled = |files: &[HistoryFile]| -> Vec<Arc<Effect>> {
            let filed = files.iter().map(|file| file.effects).sum();
            ledger.history.since(filed).iter().cloned().collect()
        };
        let mut latest = unfiled(&files);
        if latest.iter().map(|effect| effect.delta.len()).sum::<usize>() > manifest_docs {
            let mut effects = latest.len();
            while let Some(swallowed) = files.pop_if(|file| file.effects < 2 * effects) {
                effects += swallowed.effects;
            }
            folder.write(&Name::History { part: ledger.id, manifest }, &unfiled(&files))?;
            files.push(HistoryFile { manifest, effects });
            latest.clear();
        }
        let writers = ledger.unresolved.writers().collect();
        Ok(SavedLedger { id: ledger.id, writers, files, latest })
    }

    /// Reads the segment and its ledger back, and checks them.
    pub fn load(&self, folder: &Folder, mapping: &Arc<Mapping>) -> Result<Ledger> {
        let path = folder.path(&Name::Segment(self.id));
        let segment = Segment::open(&path, mapping.clone())
            .map_err(|error| IndexError::from(error).or_missing())?;
        let segment = Part::Segment(Arc::new(segment));
        let Origin { mut visible, mut unresolved } = folder.read(&Name::Origin(self.id))?;
        let history = self.load_history(folder)?;

        let deltas = history.iter().map(|effect| &effect.delta);
        let in_history = deltas.flat_map(|delta| delta.began.iter().chain(&delta.ended)).copied();
        if !visible.fits(segment.len())
            || in_history.chain(unresolved.docs()).any(|doc| doc.0 >= segment.len())
        {
            return Err(IndexError::damaged(&path, "its ledger is that of another segment"));
        }

        for effect in history.iter() {
            visible.extend(effect.delta.began.iter().copied());
            visible.remove(effect.delta.ended.iter().copied());
        }
        unresolved.retain(|writer| self.writers.binary_search(&writer).is_ok());
        Ok(Ledger { history, unresolved, ..Ledger::new(self.id, visible.into_view(segment)) })
    }

    /// The files that it needs.
    pub fn names(&self) -> impl Iterator<Item = Name> {
        let history = self.files.iter().map(|file| self.history_name(file));
        [Name::Segment(self.id), Name::Origin(self.id)].into_iter().chain(history)
    }

    fn load_history(&self, folder: &Folder) -> Result<History> {
        let mut history = Vec::new();
        for file in &self.files {
            let name = self.history_name(file);
            let effects: Vec<Arc<Effect>> = folder.read(&name)?;
            if effects.len() != file.effects {
                return Err(IndexError::damaged(&folder.path(&name), "its length is wrong"));
            }
            history.extend(effects);
        }
        Ok(history.into_iter().chain(self.latest.iter().cloned()).collect())
    }

    fn history_name(&self, file: &HistoryFile) -> Name {
        Name::History { part: self.id, manifest: file.manifest }
    }
}
