//! Change capture: which generations must receive the changes to which tables.
//!
//! A generation captures changes from before its backfill is scanned. It stops when no table has it
//! and no open transaction is building it.
//!
//! A commit can race with the start of a capture. It must then either be in the backfill, or have
//! sent its changes to the new generation. One lock ensures this:
//!
//! - A commit is queued under the lock, after checking that no capture has started since it sent
//!   its changes.
//! - An index build takes the lock to start its capture, and then queues a barrier. Every earlier
//!   commit is ahead of the barrier in the log, and so is in the backfill.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;
use snapdex_link::{Index, Link};
use snapdex_mvcc::Generation;
use snapdex_rows::{Database, TableId};

use crate::index_descriptor::{Projection, catalogue_entry};

/// A generation that receives a table's changes, and the columns that it needs.
pub struct ChangeCapture {
    pub table: TableId,
    pub index: Index,
    pub projection: Projection,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChangeCaptureOwner {
    /// The open transaction that is building it.
    Builder,
    /// The same, once that has begun to commit, so that the build can no longer be failed.
    CommittingBuilder,
    /// The committed table that it is attached to, if any.
    Table,
}

#[derive(Default)]
pub struct ChangeCaptureRegistry {
    all: RwLock<Vec<(Arc<ChangeCapture>, ChangeCaptureOwner)>>,
    /// The number of captures that have ever started. It changes only under the write lock.
    starts: AtomicU64,
}

impl ChangeCapture {
    pub fn generation(&self) -> Generation {
        self.index.generation()
    }
}

impl ChangeCaptureRegistry {
    pub fn start(&self, capture: Arc<ChangeCapture>, owner: ChangeCaptureOwner) {
        let mut all = self.all.write();
        all.push((capture, owner));
        self.starts.fetch_add(1, SeqCst);
    }

    /// How many captures have started. A later [`find`](Self::find) considers all of them.
    pub fn starts(&self) -> u64 {
        self.starts.load(SeqCst)
    }

    /// The first capture that is `wanted`.
    pub fn find(&self, wanted: impl Fn(&ChangeCapture) -> bool) -> Option<Arc<ChangeCapture>> {
        self.all.read().iter().find(|(capture, _)| wanted(capture)).map(|found| found.0.clone())
    }

    /// Whether `generation` still captures. One that has stopped never starts again.
    pub fn has(&self, generation: Generation) -> bool {
        self.find(|capture| capture.generation() == generation).is_some()
    }

    /// Whether some generation belongs to a transaction that has yet to end.
    pub fn has_build(&self) -> bool {
        self.all.read().iter().any(|(_, owner)| *owner != ChangeCaptureOwner::Table)
    }

    /// Runs `action` if the number of started captures is still `starts`. No capture can start
    /// while it runs.
    pub fn unless_started_since(&self, starts: u64, action: impl FnOnce()) {
        let _all = self.all.read();
        if self.starts() == starts {
            action();
        }
    }

    /// Drops `generation` if it is being built, and its builder has not begun to commit.
    pub fn fail_build(&self, generation: Generation, link: &Link) {
        let is_failed = |(capture, owner): &mut (Arc<ChangeCapture>, _)| {
            capture.generation() == generation && *owner == ChangeCaptureOwner::Builder
        };
        self.all.write().extract_if(.., is_failed).for_each(|_| link.drop_generation(generation));
    }

    /// Keeps the build of `generation` from being failed from now on, unless it has been already.
    pub fn begin_commit(&self, generation: Generation) {
        let mut all = self.all.write();
        for (_, owner) in all.iter_mut().filter(|(capture, _)| capture.generation() == generation) {
            *owner = ChangeCaptureOwner::CommittingBuilder;
        }
    }

    /// Drops every generation that has no owner. The transaction that was building `finished` no
    /// longer owns it.
    pub fn sweep(&self, finished: Option<Generation>, database: &Database, link: &Link) {
        // The tables are read under the lock. Otherwise they could be from before the commit that
        // attached an index, whose builder has since given it up.
        let mut captures = self.all.write();
        let attached: Vec<_> = database.tables().iter().filter_map(catalogue_entry).collect();
        captures.retain_mut(|(capture, owner)| {
            let generation = capture.generation();
            if finished == Some(generation) {
                *owner = ChangeCaptureOwner::Table;
            }
            let is_kept = *owner != ChangeCaptureOwner::Table
                || attached.iter().any(|entry| entry.generation == generation);
            if !is_kept {
                link.drop_generation(generation);
            }
            is_kept
        });
    }
}
