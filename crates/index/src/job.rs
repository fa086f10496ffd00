//! The slow work, cut loose from the replica so that any thread can do it.
//!
//! A job owns clones of all that it reads, and touches no file that the replica needs. So the
//! replica carries on meanwhile, and a job that fails, or is cut short by a crash, has spoilt
//! nothing.

use std::path::PathBuf;
use std::sync::Arc;

use snapdex_schema::Mapping;

use crate::checkpoint::Manifest;
use crate::error::Result;
use crate::folder::{FileId, Folder, discard};
use crate::ledger::Ledger;
use crate::rewrite::Rewrite;
use crate::saved::{SavedLedger, write_origin};

/// A checkpoint or a merge. [`run`](Job::run) it, and hand the result to
/// [`Replica::finish`](crate::Replica::finish): until then no other of its kind can start.
#[must_use]
pub struct Job {
    pub(crate) folder: Arc<Folder>,
    pub(crate) mapping: Arc<Mapping>,
    pub(crate) task: Task,
}

/// `output` is the id of the segment to write.
pub(crate) enum Task {
    Checkpoint { output: FileId, capture: Box<Capture> },
    Merge { output: FileId, inputs: Vec<Arc<Ledger>> },
    Discard(Vec<PathBuf>),
}

/// A replica at the instant that a checkpoint began.
pub(crate) struct Capture {
    /// Complete but for its ledgers.
    pub manifest: Manifest,
    /// Segments, and then the tails to seal.
    pub ledgers: Vec<Arc<Ledger>>,
    /// What is on disk already.
    pub previous: Arc<Manifest>,
    pub manifest_docs: usize,
}

/// What came of a [`Job`], whether or not it succeeded.
#[must_use]
pub struct Done {
    pub(crate) folder: Arc<Folder>,
    pub(crate) report: Report,
}

pub(crate) enum Report {
    Checkpoint(Result<(Arc<Manifest>, Option<Rewrite>)>),
    Merge(Result<Rewrite>),
    Discarded,
}

impl Job {
    /// Does the work. This blocks, for minutes if it is a large merge.
    pub fn run(self) -> Done {
        let Job { folder, mapping, task } = self;
        let rewrite = |output, inputs: &[Arc<Ledger>]| {
            let rewrite = Rewrite::run(&folder, &mapping, output, inputs)?;
            write_origin(&folder, &rewrite.output)?;
            Ok(rewrite)
        };
        let report = match task {
            Task::Checkpoint { output, capture } => {
                Report::Checkpoint(capture.save(&folder, |tails| rewrite(output, tails)))
            }
            Task::Merge { output, inputs } => Report::Merge(rewrite(output, &inputs)),
            Task::Discard(strays) => {
                discard(&strays);
                Report::Discarded
            }
        };
        Done { folder, report }
    }
}

impl Capture {
    fn save(
        self,
        folder: &Folder,
        seal: impl Fn(&[Arc<Ledger>]) -> Result<Rewrite>,
    ) -> Result<(Arc<Manifest>, Option<Rewrite>)> {
        let Capture { mut manifest, ledgers, previous, manifest_docs } = self;
        let (segments, tails) =
            ledgers.split_at(ledgers.partition_point(|ledger| !ledger.is_tail()));
        let sealed = (!tails.is_empty()).then(|| seal(tails)).transpose()?;

        let new = sealed.iter().map(|sealed| &sealed.output).filter(|ledger| !ledger.is_empty());
        for ledger in segments.iter().map(Arc::as_ref).chain(new) {
            let previous = previous.ledger(ledger.id);
            let saved = SavedLedger::save(folder, manifest.id, ledger, previous, manifest_docs)?;
            manifest.ledgers.push(saved);
        }
        folder.publish(manifest.id, &manifest)?;
        Ok((Arc::new(manifest), sealed))
    }
}
