//! Search contexts: the state that a leaf keeps between two rounds, while the root sums the
//! statistics for scoring. Only searches whose hits cannot be ranked provisionally need one, such
//! as those with `search_after`.
//!
//! The views are immutable and were proved at the search's snapshot, so reusing them is the same as
//! one longer round. A context is only a cache: a leaf whose context has been dropped, or that
//! takes over from another leaf, proves and matches again. So the memory can be bounded, and the
//! contexts of a dead root are soon removed.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use snapdex_index::ReplicaState;
use snapdex_search::MatchesBetweenRounds;
use snapdex_segment::View;
use tokio::time::sleep;

use super::request::ParsedIndexRequest;

/// The estimated size of a context's request, and of each of its views.
const REQUEST_BYTES: usize = 64 << 10;
const VIEW_BYTES: usize = 1 << 10;
/// A context is kept for between one and two of these.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Names one leaf of one search, through all its rounds.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SearchContextId([u8; 16]);

/// What a leaf has found in the first round.
pub struct SearchContext {
    pub request: Arc<ParsedIndexRequest>,
    pub states: Arc<[ReplicaState]>,
    pub views: Vec<View>,
    pub saved_matches: MatchesBetweenRounds,
}

/// The searches on this node that are between rounds.
pub struct SearchContexts(Mutex<SearchContextTable<SearchContext>>);

struct SearchContextTable<T> {
    /// The contexts and their sizes: first those added since the last sweep, then the older ones.
    ages: [HashMap<SearchContextId, (T, usize)>; 2],
    room_bytes: usize,
}

impl SearchContextId {
    /// Correct answers depend on ids being unique, so an id has 128 random bits.
    pub fn random() -> SearchContextId {
        SearchContextId(rand::random())
    }
}

impl SearchContexts {
    pub fn new(room_bytes: usize) -> SearchContexts {
        SearchContexts(Mutex::new(SearchContextTable::new(room_bytes)))
    }

    /// Keeps a context, if there is room.
    pub fn keep(&self, id: SearchContextId, context: SearchContext) {
        let SearchContext { views, saved_matches, .. } = &context;
        let size_bytes = REQUEST_BYTES + VIEW_BYTES * views.len() + saved_matches.size_bytes();
        let _unwanted = self.0.lock().put(id, context, size_bytes);
    }

    pub fn take(&self, id: SearchContextId) -> Option<SearchContext> {
        self.0.lock().take(id)
    }

    /// Drops the contexts that have expired. It never returns.
    pub async fn sweep(&self) {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let _unwanted = self.0.lock().sweep();
        }
    }
}

/// Each method returns what it removes, so that the caller can drop it after releasing the lock.
impl<T> SearchContextTable<T> {
    fn new(room_bytes: usize) -> Self {
        SearchContextTable { ages: Default::default(), room_bytes }
    }

    fn put(&mut self, id: SearchContextId, kept: T, size_bytes: usize) -> Option<T> {
        if size_bytes > self.room_bytes {
            return Some(kept);
        }
        let earlier = self.take(id);
        self.room_bytes -= size_bytes;
        self.ages[0].insert(id, (kept, size_bytes));
        earlier
    }

    fn take(&mut self, id: SearchContextId) -> Option<T> {
        let (kept, size_bytes) = self.ages.iter_mut().find_map(|age| age.remove(&id))?;
        self.room_bytes += size_bytes;
        Some(kept)
    }

    fn sweep(&mut self) -> HashMap<SearchContextId, (T, usize)> {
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
        let (mut store, ids) =
            (SearchContextTable::new(100), [(); 3].map(|()| SearchContextId::random()));
        assert_eq!([0, 1, 2].map(|at| store.put(ids[at], at, 40)), [None, None, Some(2)]);
        assert!(store.sweep().is_empty());
        assert_eq!([store.take(ids[0]), store.take(ids[0])], [Some(0), None]);
        assert_eq!((store.sweep().len(), store.take(ids[1])), (1, None));
        assert_eq!(store.room_bytes, 100);
    }
}
