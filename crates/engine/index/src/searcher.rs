//! What a replica needs from a search while it makes that search's views, and what it gives back.

use snapdex_runtime::memory::MemoryBudget;
use snapdex_segment::View;

/// A search whose views are being made. After a large edit, that can take seconds.
pub trait Searcher {
    /// The budget that documents are charged to, if they must be assembled for its snapshot.
    fn memory(&self) -> &MemoryBudget;

    /// Lets other searches run for a while, and says whether this one should go on. It is called with
    /// no lock held.
    fn may_go_on(&self) -> bool {
        true
    }

    /// Runs long work that cannot pause, in a way that keeps no other search waiting.
    fn run_aside(&self, work: &mut dyn FnMut()) {
        work();
    }
}

/// A search that has its thread to itself, and no deadline.
impl Searcher for MemoryBudget {
    fn memory(&self) -> &MemoryBudget {
        self
    }
}

/// What a snapshot sees of a replica.
pub struct SnapshotViews {
    /// Its versions, or the documents of a view.
    pub views: Vec<View>,
    /// The documents of a view that those lack, because they are too large.
    pub oversized: Option<Outlines>,
}

/// Documents without the columns that gather rows.
pub struct Outlines {
    /// The `_id` of one of them.
    pub first_id: String,
    /// All of them.
    pub view: View,
}
