//! Decides whether the nodes have room for a new generation.
//!
//! An index has two generations while it is being replaced, and only the larger counts. So whatever
//! others have built, it can be rebuilt or truncated, and the nodes hold at most twice the limit.

use std::collections::BTreeMap;

use snapdex_schema::{ErrorKind, Result};

const MAX_REPLICAS_PER_NODE: usize = 4096;
/// A replica takes up to 350 KiB even when it is empty, and no share covers that.
const MEMORY_BYTES_PER_REPLICA: usize = 512 << 10;

pub struct ReplicaQuota {
    nodes: usize,
    per_node: usize,
    /// The number of replicas in each generation of each index, largest first.
    generations: BTreeMap<String, Vec<usize>>,
}

impl ReplicaQuota {
    pub fn new(nodes: usize) -> ReplicaQuota {
        ReplicaQuota { nodes, per_node: MAX_REPLICAS_PER_NODE, generations: BTreeMap::new() }
    }

    /// The same for nodes of which the smallest has this much memory.
    pub fn within_memory(self, bytes: usize) -> ReplicaQuota {
        ReplicaQuota { per_node: self.per_node.min(bytes / MEMORY_BYTES_PER_REPLICA), ..self }
    }

    /// Counts a generation that exists.
    pub fn count(&mut self, index: &str, shards: u16, extra_copies: u16) {
        let copies = (usize::from(extra_copies) + 1).min(self.nodes);
        let sizes = self.generations.entry(index.into()).or_default();
        sizes.push(usize::from(shards) * copies);
        sizes.sort_by(|a, b| b.cmp(a));
    }

    /// Counts a new generation, and fails if it is too much for the nodes. With `owned`, it also
    /// fails if this index and those would together have more replicas than stay free.
    pub fn admit(
        &mut self,
        index: &str,
        shards: u16,
        extra_copies: u16,
        owned: Option<&[String]>,
    ) -> Result<()> {
        let before = self.replicas(|_| true);
        self.count(index, shards, extra_copies);
        let replicas = self.replicas(|_| true);
        if replicas == before {
            return Ok(());
        }
        let ReplicaQuota { nodes, per_node, .. } = *self;
        let Some(free) = (nodes * per_node).checked_sub(replicas) else {
            return Err(ErrorKind::Overloaded.because(format!(
                "the cluster would have {replicas} replicas of shards, and its {nodes} nodes may hold \
                 {per_node} each (two for each MiB of --memory, up to {MAX_REPLICAS_PER_NODE}); use fewer \
                 shards, drop indexes or add nodes"
            )));
        };
        let Some(owned) = owned else { return Ok(()) };
        let held = self.replicas(|name| name == index || owned.iter().any(|it| it == name));
        if held > free {
            return Err(ErrorKind::Overloaded.because(format!(
                "the indexes of this table's owner would have {held} replicas of shards, and leave \
                 only {free} for others; use fewer shards, drop indexes, add nodes or build it as a \
                 superuser"
            )));
        }
        Ok(())
    }

    fn replicas(&self, is_counted: impl Fn(&str) -> bool) -> usize {
        let counted = self.generations.iter().filter(|(name, _)| is_counted(name));
        counted.map(|(_, sizes)| sizes.iter().sum::<usize>() - sizes.get(1).unwrap_or(&0)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of `most` indexes of 1,024 shards are admitted.
    fn fill(quota: &mut ReplicaQuota, most: usize, extra_copies: u16) -> usize {
        let fits = |n: &usize| quota.admit(&n.to_string(), 1024, extra_copies, None).is_ok();
        (0..most).take_while(fits).count()
    }

    #[test]
    fn the_nodes_limit_the_replicas_of_all_indexes_together() {
        assert_eq!(fill(&mut ReplicaQuota::new(3), 20, 2), 4);
        assert_eq!(fill(&mut ReplicaQuota::new(4), 20, 2), 5);
        assert_eq!(fill(&mut ReplicaQuota::new(3), 20, 0), 12);
        assert_eq!(fill(&mut ReplicaQuota::new(3).within_memory(1 << 30), 20, 2), 2);
        // A node has at most one copy of a shard.
        assert_eq!(fill(&mut ReplicaQuota::new(1), 20, 9), 4);
    }

    #[test]
    fn an_index_of_a_full_cluster_can_be_replaced_once_at_a_time_and_cannot_grow() {
        let mut quota = ReplicaQuota::new(1);
        fill(&mut quota, 3, 0);
        quota.count("a", 1023, 0);
        quota.count("b", 1, 0);
        assert!(quota.admit("a", 1023, 0, Some(&[])).is_ok());
        assert!(quota.admit("a", 1, 0, None).is_err());
        assert!(quota.admit("b", 2, 0, None).is_err());
    }

    #[test]
    fn one_owner_cannot_use_up_anothers_replicas() {
        let half_full = || {
            let mut quota = ReplicaQuota::new(1);
            quota.admit("a", 1024, 0, Some(&[])).unwrap();
            quota.admit("b", 1024, 0, Some(&["a".into()])).unwrap();
            quota
        };
        assert!(half_full().admit("c", 1, 0, Some(&["a".into(), "b".into()])).is_err());
        assert!(half_full().admit("c", 1024, 0, Some(&[])).is_ok());
    }
}
