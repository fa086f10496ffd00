//! The memory budget for the replicas' tails.
//!
//! A tail takes eight times the bytes of a segment, all on the heap. With a fixed size for each, a
//! node that receives rows for dozens of replicas at once would use gigabytes. So they share one
//! budget.

use std::sync::Arc;

use snapdex_index::ReplicaSizeThresholds;

/// The total size of all tails at which they are due to be sealed.
const NODE_BYTES: usize = 256 << 20;

/// Smaller tails would make too many small segments.
const MIN_BYTES: usize = 4 << 20;

/// A handle on the shared budget. The node keeps one, which does not count, and each replica has a
/// clone.
#[derive(Clone, Default)]
pub struct TailMemoryBudget(Arc<()>);

impl TailMemoryBudget {
    /// The size at which a replica should now seal its tail.
    pub fn bytes(&self) -> usize {
        let replicas = Arc::strong_count(&self.0) - 1;
        (NODE_BYTES / replicas.max(1)).clamp(MIN_BYTES, ReplicaSizeThresholds::default().tail_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_shrinks_while_there_are_many_replicas() {
        let node = TailMemoryBudget::default();
        let mut replicas = vec![node.clone(); 32];
        assert_eq!(replicas[0].bytes(), NODE_BYTES / 32);
        replicas.truncate(1);
        assert_eq!(replicas[0].bytes(), ReplicaSizeThresholds::default().tail_bytes);
    }
}
