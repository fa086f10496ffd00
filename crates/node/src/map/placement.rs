//! Which nodes hold which shards.
//!
//! Shards are dealt round a ring of nodes, each taking the next few in a row. With three copies the
//! nodes fall into threes that hold the same shards, so one node from each three, a third of the
//! cluster, covers the whole index, and a search need not talk to more.

use snapdex_protocol::{Member, MemberId};
use snapdex_schema::IndexDefinition;

/// The nodes for each shard, its preferred leader first. Nodes that are down are used only if there
/// are too few others. `turn` moves the ring, so that small indexes do not all share a node.
pub fn place(
    definition: &IndexDefinition,
    nodes: &[Member],
    is_up: impl Fn(MemberId) -> bool,
    turn: usize,
) -> Vec<Vec<MemberId>> {
    let copies = (usize::from(definition.replicas) + 1).min(nodes.len());
    let (mut ring, down): (Vec<_>, Vec<_>) =
        nodes.iter().map(Member::id).partition(|&id| is_up(id));
    ring.extend(down.into_iter().take(copies.saturating_sub(ring.len())));

    let holders = |shard: usize| {
        let first = shard * copies;
        let mut holders: Vec<_> =
            (first..first + copies).map(|at| ring[(turn + at) % ring.len()]).collect();
        let laps = first / ring.len();
        // Where the threes recur, their members take turns to lead. Elsewhere the ring does that.
        if ring.len() % copies == 0 {
            holders.rotate_left(laps % copies);
        }
        holders.sort_by_key(|&id| !is_up(id));
        holders
    };
    (0..usize::from(definition.shards)).map(holders).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use snapdex_schema::{KeyType, Mapping};

    use super::*;

    fn placed(shards: u16, nodes: usize, down: &[&str]) -> Vec<Vec<MemberId>> {
        let mapping = Mapping {
            key_column: "id".into(),
            key_type: KeyType::Int,
            fields: vec![],
            source: true,
            sort: vec![],
        };
        let (name, routing_column) = ("t".into(), "id".into());
        let definition = IndexDefinition {
            name,
            shards,
            replicas: 2,
            routing_column,
            caches_counts: true,
            mapping,
        };
        let member = |n| Member { name: format!("node-{n}"), address: String::new() };
        let nodes: Vec<_> = (1..=nodes).map(member).collect();
        place(&definition, &nodes, |id| down.iter().all(|name| MemberId::of(name) != id), 7)
    }

    fn spread(ids: impl Iterator<Item = MemberId>, nodes: usize) -> usize {
        let mut counts = HashMap::new();
        ids.for_each(|id| *counts.entry(id).or_insert(0) += 1);
        let least = if counts.len() < nodes { 0 } else { *counts.values().min().unwrap() };
        counts.values().max().unwrap() - least
    }

    #[test]
    fn copies_and_leaders_are_spread_evenly() {
        for nodes in [1, 2, 3, 5, 6, 10, 40] {
            let shards = placed(60, nodes, &[]);
            let distinct = |holders: &Vec<_>| holders.iter().collect::<HashSet<_>>().len();
            assert!(shards.iter().all(|holders| distinct(holders) == nodes.min(3)));
            assert!(spread(shards.iter().flatten().copied(), nodes) <= 1, "{nodes} nodes");
            assert!(spread(shards.iter().map(|holders| holders[0]), nodes) <= 1, "{nodes} nodes");
        }
    }

    #[test]
    fn a_node_that_is_down_is_a_last_resort_and_never_leads() {
        let down = MemberId::of("node-2");
        assert!(placed(6, 4, &["node-2"]).iter().all(|holders| !holders.contains(&down)));
        assert!(placed(6, 3, &["node-2"]).iter().all(|holders| holders[2] == down));
    }
}
