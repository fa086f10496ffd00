//! The memory budget for the replicas' tails.
//!
//! A tail takes eight times the bytes of a segment, all on the heap. With a fixed size for each, a
//! node that receives rows for dozens of replicas at once would use gigabytes. So the replicas that
//! are being written to share one budget equally. That alone is no bound, since a tail has a least
//! size and one row can be far larger. So all tails are also charged to one share of the node's memory.
//! While that is full, every replica that holds much of it seals.

use std::sync::Arc;

use snapdex_index::{ReplicaMemory, ReplicaSizeThresholds};
use snapdex_runtime::memory::MemoryShare;
use snapdex_schema::Document;

use crate::memory::MemoryShares;

/// Smaller tails would make too many small segments. A replica with less than this is not counted.
const MIN_BYTES: usize = 256 << 10;

/// A handle on the shared budget. The node keeps one, and each replica has a clone.
#[derive(Clone)]
pub struct TailMemoryBudget {
    shared: Arc<SharedTailBudget>,
    counted: Option<Arc<()>>,
    pub memory: ReplicaMemory,
    /// The most that indexing one document of a view may take.
    pub max_indexing_bytes: usize,
}

struct SharedTailBudget {
    /// The total size of all tails at which they are due to be sealed.
    node_bytes: usize,
    /// Each replica that is counted has a clone.
    counter: Arc<()>,
}

impl TailMemoryBudget {
    pub fn new(shares: &MemoryShares) -> Self {
        let node_bytes = shares.tail_bytes;
        let memory = ReplicaMemory {
            tails: MemoryShare::new(shares.unsealed_bytes()),
            waiting_entries: MemoryShare::new(shares.log_bytes),
            queued_feed: MemoryShare::new(shares.feed_bytes),
            segments: MemoryShare::new(shares.segment_heap_bytes),
        };
        let shared = Arc::new(SharedTailBudget { node_bytes, counter: Arc::default() });
        let max_indexing_bytes =
            shares.process_bytes.map_or(usize::MAX, Document::max_indexing_bytes);
        TailMemoryBudget { shared, counted: None, memory, max_indexing_bytes }
    }

    /// Records how much this handle's replica holds in tails.
    pub fn set_unsealed(&mut self, bytes: usize) {
        if (bytes >= MIN_BYTES) != self.counted.is_some() {
            self.counted = (bytes >= MIN_BYTES).then(|| self.shared.counter.clone());
        }
    }

    /// The size at which a replica should now seal its tail.
    pub fn bytes(&self) -> usize {
        if self.memory.tails.is_full() {
            return (self.memory.tails.equal_part_bytes() / 2).clamp(1, self.usual_bytes());
        }
        self.usual_bytes()
    }

    fn usual_bytes(&self) -> usize {
        let replicas = Arc::strong_count(&self.shared.counter) - 1;
        let max_bytes = ReplicaSizeThresholds::default().tail_bytes;
        (self.shared.node_bytes / replicas.max(1)).clamp(MIN_BYTES, max_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_shrinks_while_many_replicas_are_written_to() {
        const NODE_BYTES: usize = 64 << 20;
        let node = TailMemoryBudget::new(&MemoryShares {
            tail_bytes: NODE_BYTES,
            ..MemoryShares::of(1 << 30, 1)
        });
        let mut replicas = vec![node.clone(); 600];
        replicas[..32].iter_mut().for_each(|replica| replica.set_unsealed(1 << 20));
        assert_eq!(replicas[0].bytes(), NODE_BYTES / 32);
        replicas[16..].iter_mut().for_each(|replica| replica.set_unsealed(0));
        assert_eq!(replicas[0].bytes(), NODE_BYTES / 16);
        replicas.truncate(1);
        assert_eq!(replicas[0].bytes(), ReplicaSizeThresholds::default().tail_bytes);
    }
}
