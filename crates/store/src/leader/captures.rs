//! Which generations want to hear of changes to which tables.
//!
//! A generation captures from before its base is scanned until no table has it and no open
//! transaction is building it. The race that matters is between a commit and the start of a
//! capture: the commit must either be in the base, or have sent its changes. One lock settles it.
//! A commit is queued under that lock, having checked that it owes nothing; a build takes the lock
//! to start capturing, and then queues a barrier that every earlier commit is ahead of.

use std::sync::Arc;

use parking_lot::RwLock;
use snapdex_link::{Index, Link};
use snapdex_mvcc::Generation;
use snapdex_rows::{Database, TableId};

use crate::descriptor::{Projection, catalogue_entry};

/// One generation, and how to feed it.
pub struct Capture {
    pub table: TableId,
    pub index: Index,
    pub projection: Projection,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keeper {
    /// The open transaction that is building it.
    Builder,
    /// The committed table that it is attached to, if any.
    Table,
}

#[derive(Default)]
pub struct Captures(RwLock<Vec<(Arc<Capture>, Keeper)>>);

impl Capture {
    pub fn generation(&self) -> Generation {
        self.index.generation()
    }
}

impl Captures {
    pub fn start(&self, capture: Arc<Capture>, keeper: Keeper) {
        self.0.write().push((capture, keeper));
    }

    /// The first capture that is `wanted`.
    pub fn find(&self, wanted: impl Fn(&Capture) -> bool) -> Option<Arc<Capture>> {
        self.0.read().iter().find(|(capture, _)| wanted(capture)).map(|found| found.0.clone())
    }

    /// Does `action` if no capture is `owed` anything, and lets none start meanwhile.
    pub fn unless_owed<T>(
        &self,
        owed: impl Fn(&Capture) -> bool,
        action: impl FnOnce() -> T,
    ) -> Option<T> {
        let captures = self.0.read();
        (!captures.iter().any(|(capture, _)| owed(capture))).then(action)
    }

    /// Drops every generation that nothing keeps, now that the builder of `finished` has let go.
    pub fn sweep(&self, finished: Option<Generation>, database: &Database, link: &Link) {
        // The tables are read under the lock, or they might predate a commit whose builder has
        // since let go.
        let mut captures = self.0.write();
        let attached: Vec<_> = database.tables().iter().filter_map(catalogue_entry).collect();
        captures.retain_mut(|(capture, keeper)| {
            let generation = capture.generation();
            if finished == Some(generation) {
                *keeper = Keeper::Table;
            }
            let is_kept = *keeper == Keeper::Builder
                || attached.iter().any(|entry| entry.generation == generation);
            if !is_kept {
                link.drop_generation(generation);
            }
            is_kept
        });
    }
}
