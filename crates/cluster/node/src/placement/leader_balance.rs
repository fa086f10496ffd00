//! Spreading the preferred leaders, which take the writes and send the log to the rest.
//!
//! Only a node with a replica can lead a shard, and the node that leads most shards may have none
//! in common with the node that leads fewest. Leadership is then passed along a chain (an
//! augmenting path), in which each node gives up one shard and takes on another.
//!
//! In a large cluster, only some of the nodes lead. The database sends a packet to every leading
//! node for each group of commits, hundreds of times per second, and each of those nodes starts its
//! own round of messages and fsyncs. So the cost grows with the number of leading nodes, and hardly
//! with the number of shards that each one leads.

use std::collections::VecDeque;

use super::cluster_model::{ClusterModel, ShardPlacement};

/// More nodes than this lead shards only if fewer nodes cannot cover all the shards.
pub const MAX_LEADING_NODES: usize = 12;

/// Reorders the replicas of the movable shards, to spread leaders as evenly as possible over the
/// nodes that may lead: first within each index, and then over all indexes.
pub fn even_out(model: &mut ClusterModel) {
    let may_lead = choose_leading_hosts(model);
    for index in 1..model.indexes.len() {
        for at in 0..model.indexes[index].shards.len() {
            let replica_nodes = &model.indexes[index].shards[at].replica_nodes;
            if replica_nodes.first().is_some_and(|&leader| !may_lead[leader])
                && let Some(heir) =
                    replica_nodes.iter().position(|&host| may_lead[host] && model.is_open(host))
            {
                model.indexes[index].shards[at].replica_nodes[..=heir].rotate_right(1);
            }
        }
        even_out_index(model, index, &may_lead);
    }
}

/// Returns for each node whether it may lead. It finds a minimal set cover by leaving out one node
/// after another, as long as every shard still has a replica that can lead it.
///
/// The nodes that lead nothing at present are left out first, so the choice is stable.
fn choose_leading_hosts(model: &ClusterModel) -> Vec<bool> {
    let mut held: Vec<Vec<&ShardPlacement>> = vec![Vec::new(); model.hosts.len()];
    for placement in model.indexes.iter().skip(1).flat_map(|index| &index.shards) {
        placement.replica_nodes.iter().for_each(|&host| held[host].push(placement));
    }
    let mut hosts: Vec<_> = (0..model.hosts.len()).collect();
    hosts
        .sort_by_key(|&host| held[host].iter().any(|placement| placement.replica_nodes[0] == host));

    let mut may_lead = vec![true; hosts.len()];
    let mut leading = hosts.len();
    for host in hosts {
        let has_other_leader = |placement: &&ShardPlacement| {
            let leader = placement.replica_nodes[0];
            let can_take_over = |&other: &usize| {
                // A leader that is down keeps its place, since it will probably be back soon.
                let is_able = other == leader || placement.is_free && model.is_open(other);
                other != host && may_lead[other] && is_able
            };
            placement.replica_nodes.iter().any(can_take_over)
        };
        if leading > MAX_LEADING_NODES && held[host].iter().all(has_other_leader) {
            may_lead[host] = false;
            leading -= 1;
        }
    }
    may_lead
}

fn even_out_index(model: &mut ClusterModel, index: usize, may_lead: &[bool]) {
    while let Some(chain) = find_chain(model, index, may_lead) {
        for (placement, host) in chain {
            model.indexes[index].shards[placement]
                .replica_nodes
                .sort_by_key(|&replica_node| replica_node != host);
        }
    }
}

/// A list of shards, each with its new leader, that together would improve the balance.
fn find_chain(
    model: &ClusterModel,
    index: usize,
    may_lead: &[bool],
) -> Option<Vec<(usize, usize)>> {
    let (mut here, mut overall) = (vec![0; model.hosts.len()], vec![0; model.hosts.len()]);
    let mut led = vec![Vec::new(); model.hosts.len()];
    for (number, each) in model.indexes.iter().enumerate().skip(1) {
        for (at, placement) in each.shards.iter().enumerate() {
            let Some(&leader) = placement.replica_nodes.first() else { continue };
            overall[leader] += 1;
            here[leader] += i32::from(number == index);
            led[leader].extend((number == index && placement.is_free).then_some(at));
        }
    }
    let mut hosts: Vec<_> = (0..model.hosts.len()).filter(|&host| model.is_open(host)).collect();
    hosts.sort_by_key(|&host| (-here[host], -overall[host]));
    hosts.into_iter().find_map(|from| {
        let gains = |to: usize| (here[to] + 1, overall[to] + 1) < (here[from], overall[from]);
        chain_from(model, index, &led, may_lead, from, gains)
    })
}

/// Breadth-first search for the shortest chain from a node to any node that `gains`. `led` has the
/// shards that each node leads.
fn chain_from(
    model: &ClusterModel,
    index: usize,
    led: &[Vec<usize>],
    may_lead: &[bool],
    from: usize,
    gains: impl Fn(usize) -> bool,
) -> Option<Vec<(usize, usize)>> {
    let mut is_reached = vec![false; model.hosts.len()];
    let mut frontier = VecDeque::from([(from, Vec::new())]);
    is_reached[from] = true;
    while let Some((host, chain)) = frontier.pop_front() {
        if gains(host) {
            return Some(chain);
        }
        for &placement in &led[host] {
            for &next in &model.indexes[index].shards[placement].replica_nodes {
                if may_lead[next]
                    && model.is_open(next)
                    && !std::mem::replace(&mut is_reached[next], true)
                {
                    frontier.push_back((next, [&chain[..], &[(placement, next)]].concat()));
                }
            }
        }
    }
    None
}
