//! How much of a node's memory its replicas' tails may take.
//!
//! A tail takes eight times the bytes of a segment, and on the heap. With a fixed size for each, a
//! node that is sent rows for dozens of replicas at once would fill gigabytes. So they share one sum.
//!
//! Full tails may wait to be sealed. Under traffic that is slack, which is seldom used. A build
//! uses all that it is given, and gains by it only while sealing several tails side by side finds
//! cores that are idle. So the replicas that are being built share a second sum.

use std::sync::Arc;

use snapdex_index::Limits;

/// What all the tails may take before they are due to be sealed.
const NODE_BYTES: usize = 256 << 20;

/// What all the builds may leave unsealed: a tail that is being sealed, and one that is filling.
const BUILDS_BYTES: usize = 2 * NODE_BYTES;

/// Smaller tails would make too many small segments.
const LEAST_BYTES: usize = 4 << 20;

/// A share in the sums. The node keeps one that takes nothing, and each replica has a clone.
#[derive(Clone, Default)]
pub struct TailShare {
    node: Arc<Node>,
    /// Held while the replica is being built.
    build: Option<Arc<()>>,
}

/// Replicas and builds are counted by their references, so one that stops gives up its share.
#[derive(Default)]
struct Node {
    builds: Arc<()>,
}

impl TailShare {
    /// The size at which a replica should now seal its tail, and how much it may leave unsealed.
    pub fn bytes(&mut self, is_building: bool) -> (usize, usize) {
        let most = Limits::default();
        if is_building != self.build.is_some() {
            self.build = is_building.then(|| self.node.builds.clone());
        }
        let tail = (NODE_BYTES / sharers(&self.node)).clamp(LEAST_BYTES, most.tail_bytes);
        let slack = tail * (most.unsealed_bytes / most.tail_bytes);
        let of_build = |build| (BUILDS_BYTES / sharers(build)).clamp(2 * tail, slack);
        (tail, self.build.as_ref().map_or(slack, of_build))
    }
}

/// How many hold it, apart from the node.
fn sharers<T>(count: &Arc<T>) -> usize {
    (Arc::strong_count(count) - 1).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_shrinks_while_there_are_many_replicas() {
        let (node, most) = (TailShare::default(), Limits::default());
        let mut replicas = vec![node.clone(); 32];
        assert_eq!(replicas[0].bytes(false).0, NODE_BYTES / 32);
        replicas.truncate(1);
        assert_eq!(replicas[0].bytes(true), (most.tail_bytes, most.unsealed_bytes));
    }

    #[test]
    fn only_builds_give_up_their_slack_and_only_to_each_other() {
        let node = TailShare::default();
        let mut replicas = vec![node.clone(); 32];
        let with_slack = replicas[0].bytes(false);
        replicas[1..].iter_mut().for_each(|replica| _ = replica.bytes(true));
        assert_eq!(replicas[0].bytes(false), with_slack);
        assert_eq!(replicas[0].bytes(true), (with_slack.0, BUILDS_BYTES / 32));
        replicas[1..].iter_mut().for_each(|replica| _ = replica.bytes(false));
        assert_eq!(replicas[0].bytes(true), with_slack);
    }
}
