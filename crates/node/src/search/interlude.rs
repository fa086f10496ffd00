//! What shares have found, while their gatherer adds up the statistics that scores need.
//!
//! The views are immutable and were proved at the search's snapshot, so to go on with them is the
//! same as to have taken longer over one round. Nothing depends on their being here: a share whose
//! progress has been dropped, or that is given to another node, proves and matches again. So the
//! room is bounded, and what a dead gatherer leaves is soon swept up.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_index::State;
use snapdex_search::Findings;
use snapdex_segment::View;
use tokio::time::sleep;

use super::question::Question;

const ROOM_BYTES_PER_CORE: usize = 32 << 20;
/// What is allowed for a share's question, and for each of its views.
const QUESTION_BYTES: usize = 64 << 10;
const VIEW_BYTES: usize = 1 << 10;
/// Progress is kept for between one and two of these.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Names one share of one search, through all its rounds.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShareId([u8; 16]);

/// A share between two rounds.
pub struct Progress {
    pub question: Arc<Question>,
    pub states: Arc<[State]>,
    pub views: Vec<View>,
    pub findings: Findings,
}

/// The shares of this node that are between rounds.
pub struct Interlude(Mutex<Shelf<Progress>>);

struct Shelf<T> {
    /// With their sizes: those put since the last sweep, and those from before it.
    ages: [HashMap<ShareId, (T, usize)>; 2],
    room_bytes: usize,
}

impl ShareId {
    /// An answer depends on no two searches having the same, so it is long.
    pub fn random() -> ShareId {
        ShareId(rand::random())
    }
}

impl Interlude {
    pub fn new(cores: usize) -> Interlude {
        Interlude(Mutex::new(Shelf::new(ROOM_BYTES_PER_CORE * cores)))
    }

    /// Keeps a share's progress, if there is room.
    pub fn keep(&self, id: ShareId, progress: Progress) {
        let Progress { views, findings, .. } = &progress;
        let size_bytes = QUESTION_BYTES + VIEW_BYTES * views.len() + findings.size_bytes();
        let _unwanted = self.0.lock().put(id, progress, size_bytes);
    }

    pub fn take(&self, id: ShareId) -> Option<Progress> {
        self.0.lock().take(id)
    }

    /// Drops what nobody comes back for. It never ends.
    pub async fn sweep(&self) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let _unwanted = self.0.lock().sweep();
        }
    }
}

/// What it gives up is returned, to be dropped once the lock is free.
impl<T> Shelf<T> {
    fn new(room_bytes: usize) -> Self {
        Shelf { ages: Default::default(), room_bytes }
    }

    fn put(&mut self, id: ShareId, kept: T, size_bytes: usize) -> Option<T> {
        if size_bytes > self.room_bytes {
            return Some(kept);
        }
        let earlier = self.take(id);
        self.room_bytes -= size_bytes;
        self.ages[0].insert(id, (kept, size_bytes));
        earlier
    }

    fn take(&mut self, id: ShareId) -> Option<T> {
        let (kept, size_bytes) = self.ages.iter_mut().find_map(|age| age.remove(&id))?;
        self.room_bytes += size_bytes;
        Some(kept)
    }

    fn sweep(&mut self) -> HashMap<ShareId, (T, usize)> {
        self.ages.swap(0, 1);
        self.room_bytes += self.ages[0].values().map(|(_, size_bytes)| size_bytes).sum::<usize>();
        std::mem::take(&mut self.ages[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_is_bounded_and_comes_back() {
        let (mut shelf, ids) = (Shelf::new(100), [(); 3].map(|()| ShareId::random()));
        assert_eq!([0, 1, 2].map(|at| shelf.put(ids[at], at, 40)), [None, None, Some(2)]);
        assert!(shelf.sweep().is_empty());
        assert_eq!([shelf.take(ids[0]), shelf.take(ids[0])], [Some(0), None]);
        assert_eq!((shelf.sweep().len(), shelf.take(ids[1])), (1, None));
        assert_eq!(shelf.room_bytes, 100);
    }
}
