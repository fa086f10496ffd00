//! The slow work, cut loose from the replica so that any thread can do it.
//!
//! A job owns clones of all that it reads, and touches no file that the replica needs. So the
//! replica carries on meanwhile, and a job that fails, or is cut short by a crash, has spoilt
//! nothing.

use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use snapdex_mvcc::Position;
use snapdex_segment::Scribe;

use crate::checkpoint::Manifest;
use crate::error::Result;
use crate::folder::{Folder, discard};
use crate::ledger::Ledger;
use crate::rewrite::{Plan, Rewrite};
use crate::saved::{SavedLedger, Saving};
use crate::tables::make_tables;

/// A checkpoint or a merge. [`run`](Job::run) it, and hand the result to
/// [`Replica::finish`](crate::Replica::finish): until then no other of its kind can start.
#[must_use]
pub struct Job {
    pub(crate) folder: Arc<Folder>,
    pub(crate) scribe: Arc<Scribe>,
    pub(crate) task: Task,
}

pub(crate) enum Task {
    Checkpoint(Box<Capture>),
    Merge { plan: Plan, is_ready: bool },
    Discard(Vec<PathBuf>),
}

/// A replica at the instant that a checkpoint began.
pub(crate) struct Capture {
    /// Complete but for its ledgers.
    pub manifest: Manifest,
    pub segments: Vec<Arc<Ledger>>,
    /// What to do with the tails. There are several if they fill faster than one thread seals them.
    pub seals: Vec<Plan>,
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
    Checkpoint(Result<(Arc<Manifest>, Vec<Rewrite>)>),
    Merge(Result<Rewrite>),
    Discarded,
}

impl Job {
    /// Does the work. This blocks, for minutes if it is a large merge.
    pub fn run(self) -> Done {
        let Job { folder, scribe, task } = self;
        let report = match task {
            Task::Checkpoint(capture) => Report::Checkpoint(capture.save(&folder, &scribe)),
            Task::Merge { plan, is_ready } => {
                let merged = Rewrite::run(&folder, &scribe, &plan);
                make_tables(merged.iter().filter(|_| is_ready).flat_map(|it| &it.outputs));
                Report::Merge(merged)
            }
            Task::Discard(strays) => {
                discard(&strays);
                Report::Discarded
            }
        };
        Done { folder, report }
    }
}

impl Capture {
    fn save(self, folder: &Folder, scribe: &Scribe) -> Result<(Arc<Manifest>, Vec<Rewrite>)> {
        let Capture { mut manifest, segments, seals, previous, manifest_docs } = self;
        let sealed = seal(folder, scribe, &seals)?;

        let horizon = &manifest.progress.horizon;
        let saving = Saving { folder, manifest: manifest.id, horizon, manifest_docs };
        let new = sealed.iter().flat_map(|sealed| &sealed.outputs);
        let ledgers = segments.iter().map(Arc::as_ref).chain(new);
        if !manifest.progress.is_building() {
            make_tables(ledgers.clone());
        }
        for ledger in ledgers {
            let (saved, through) = match previous.ledger(ledger.id) {
                Some(saved) => (saved.clone(), previous.outcomes.applied()),
                None => (SavedLedger::new(ledger.id), Position(0)),
            };
            manifest.ledgers.push(saved.update(&saving, ledger, through)?);
        }
        folder.publish(manifest.id, &manifest)?;
        Ok((Arc::new(manifest), sealed))
    }
}

/// Runs the plans side by side. They are few, because the replica bounds what is unsealed.
fn seal(folder: &Folder, scribe: &Scribe, plans: &[Plan]) -> Result<Vec<Rewrite>> {
    let run = |plan| Rewrite::run(folder, scribe, plan);
    let Some((first, others)) = plans.split_first() else { return Ok(Vec::new()) };
    thread::scope(|scope| {
        let others: Vec<_> = others.iter().map(|plan| scope.spawn(move || run(plan))).collect();
        let first = run(first);
        let others = others.into_iter().map(|it| it.join().unwrap_or_else(|it| resume_unwind(it)));
        [first].into_iter().chain(others).collect()
    })
}
