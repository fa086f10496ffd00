//! Spacing out the checkpoints of replicas that nothing is written to.
//!
//! The feed moves whenever any index is written to, and the database keeps it until every replica
//! has saved a later position. So even an idle replica must checkpoint, which costs a thread, a
//! file and three fsyncs. A node with hundreds of them does so less often, while little feed is at
//! stake.

use std::sync::Arc;

/// A node takes about this many idle checkpoints in each regular interval.
const PER_INTERVAL: usize = 50;
/// A replica skips at most this many regular checkpoints in a row.
const MAX_SKIPPED: usize = 11;
/// It skips none that would let the database drop this many positions of the feed.
const MAX_UNSAVED_POSITIONS: u64 = 100_000;

/// The node keeps one, and each replica has a clone.
#[derive(Clone, Default)]
pub struct IdleCheckpoints {
    replicas: Arc<()>,
    skipped: usize,
}

impl IdleCheckpoints {
    /// Whether to skip a regular checkpoint. `unsaved_positions` is how far the feed has moved since
    /// the last one, or `None` if the replica has more than that to save.
    pub fn skips(&mut self, unsaved_positions: Option<u64>) -> bool {
        let replicas = Arc::strong_count(&self.replicas) - 1;
        let skips = self.skipped < (replicas / PER_INTERVAL).min(MAX_SKIPPED)
            && unsaved_positions.is_some_and(|positions| positions < MAX_UNSAVED_POSITIONS);
        self.skipped = if skips { self.skipped + 1 } else { 0 };
        skips
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_replicas_of_a_crowded_node_skip_checkpoints() {
        let taken_of_24 = |replicas: usize, unsaved_positions| {
            let mut handles = vec![IdleCheckpoints::default(); replicas + 1];
            (0..24).filter(|_| !handles[0].skips(unsaved_positions)).count()
        };
        assert_eq!([10, 100, 600, 5000].map(|n| taken_of_24(n, Some(9))), [24, 8, 2, 2]);
        assert_eq!(taken_of_24(600, None), 24);
        assert_eq!(taken_of_24(600, Some(MAX_UNSAVED_POSITIONS)), 24);
    }
}
