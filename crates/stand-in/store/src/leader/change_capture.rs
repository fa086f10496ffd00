//! Which generations want to hear of changes to which tables.
//!
//! A generation captures from before its base is scanned until no table has it and no open
//! transaction is building it. The race that matters is between a commit and the start of a
//! capture: the commit must either be in the base, or have sent its changes. One lock settles it.
//! A commit is queued under that lock, having checked that no capture has begun since it caught up; a build takes the lock
//! to start capturing, and then queues a barrier that every earlier commit is ahead of.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::RwLock;
use snapdex_link::{Index, Link};
use snapdex_mvcc::Generation;
use snapdex_rows::{Database, TableId};

use crate::index_descriptor::{Projection, catalogue_entry};

/// One generation, and how to feed it.
pub struct ChangeCapture {
    pub table: TableId,
    pub index: Index,
    pub projection: Projection,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CaptureOwner {
    /// The open transaction that is building it.
    Builder,
    /// The committed table that it is attached to, if any.
    Table,
}

#[derive(Default)]
pub struct ChangeCaptureRegistry {
    all: RwLock<Vec<(Arc<ChangeCapture>, CaptureOwner)>>,
    /// How many have ever started. It changes only under the write lock.
    starts: AtomicU64,
}

impl ChangeCapture {
    pub fn generation(&self) -> Generation {
        self.index.generation()
    }
}

impl ChangeCaptureRegistry {
    pub fn start(&self, capture: Arc<ChangeCapture>, owner: CaptureOwner) {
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

    /// Does `action` if there have been no more than so many `starts`, and lets none start meanwhile.
    pub fn unless_started_since(&self, starts: u64, action: impl FnOnce()) {
        let _all = self.all.read();
        if self.starts() == starts {
            action();
        }
    }

    /// Drops every generation that nothing keeps, now that the builder of `finished` has let go.
    pub fn sweep(&self, finished: Option<Generation>, database: &Database, link: &Link) {
        // The tables are read under the lock, or they might predate a commit whose builder has
        // since let go.
        let mut captures = self.all.write();
        let attached: Vec<_> = database.tables().iter().filter_map(catalogue_entry).collect();
        captures.retain_mut(|(capture, owner)| {
            let generation = capture.generation();
            if finished == Some(generation) {
                *owner = CaptureOwner::Table;
            }
            let is_kept = *owner == CaptureOwner::Builder
                || attached.iter().any(|entry| entry.generation == generation);
            if !is_kept {
                link.drop_generation(generation);
            }
            is_kept
        });
    }
}
