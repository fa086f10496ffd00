//! Choosing the best next move.
//!
//! Necessary moves come first: replacing a lost replica, adding a missing one, and then moving one
//! off a draining node. Any other move must improve these goals, in this order: fewer replicas that
//! share a zone, a more even spread of the generation, and a more even spread of all generations
//! together. No move trades an earlier goal for a later one, so the moves end. Each goes from the
//! fullest node to the emptiest, so there are few more than necessary.
//!
//! That usually leaves a choice. A search uses one replica of each shard, and is cheapest when a
//! few nodes cover all the shards. That is so when nodes that have one shard in common have many in
//! common. So ties go to the destination that has most shards in common with the shard's other
//! nodes.

use std::cmp::Reverse;

use snapdex_protocol::map::ReplicaGroup;

use super::cluster_model::{
    ClusterModel, IndexPlacement, NodeCondition, PlannedMove, ShardPlacement,
};

/// A map voter that is away is removed without a replacement, as long as this many are left.
const FEWEST_MAP_VOTERS: usize = 3;

pub fn next_step(model: &ClusterModel) -> Option<PlannedMove> {
    needed_step(model).or_else(|| planners(model).find_map(|planner| planner.improve()))
}

/// The next move that does more than improve the balance.
pub fn needed_step(model: &ClusterModel) -> Option<PlannedMove> {
    let urgencies = [MoveReason::Replacement, MoveReason::Copy, MoveReason::Drain];
    urgencies.into_iter().find_map(|need| planners(model).find_map(|planner| planner.meet(need)))
}

fn planners(model: &ClusterModel) -> impl Iterator<Item = MovePlanner<'_>> {
    (0..model.indexes.len()).map(move |index| MovePlanner { model, index })
}

#[derive(Clone, Copy)]
enum MoveReason {
    Replacement,
    Copy,
    Drain,
}

/// Plans the moves of one generation, or of the map.
struct MovePlanner<'a> {
    model: &'a ClusterModel,
    index: usize,
}

impl MovePlanner<'_> {
    fn meet(&self, need: MoveReason) -> Option<PlannedMove> {
        let needy = self.free_placements().filter_map(|(at, placement)| {
            let replica_node = |wanted: &[NodeCondition]| {
                let mut replica_nodes = placement.replica_nodes.iter().copied();
                replica_nodes.find(|&host| wanted.contains(&self.model.hosts[host].condition))
            };
            let from = match need {
                MoveReason::Replacement => {
                    Some(replica_node(&[NodeCondition::Removing, NodeCondition::Away])?)
                }
                MoveReason::Copy => {
                    (placement.replica_nodes.len() < self.index().copies).then_some(None)?
                }
                MoveReason::Drain => Some(replica_node(&[NodeCondition::Draining])?),
            };
            Some((at, placement, from))
        });
        let needy: Vec<_> = needy.collect();
        let steps = needy.iter().flat_map(|&(at, placement, from)| self.steps(at, placement, from));
        let cost = |step: &PlannedMove| {
            let (_, to) = ends(step);
            (self.crowding(step), self.index().loads[to], self.model.loads[to])
        };
        self.best(steps, |step| Some(cost(step))).or_else(|| {
            let (placement, _, from) =
                *needy.iter().find(|(_, placement, from)| self.can_spare(placement, *from))?;
            Some(PlannedMove { index: self.index, placement, from, to: None })
        })
    }

    /// Whether a group may lose a replica for which there is no other node. A shard never gives up
    /// a live replica.
    fn can_spare(&self, placement: &ShardPlacement, replica_node: Option<usize>) -> bool {
        let left = placement.replica_nodes.len().saturating_sub(1);
        let is_map = placement.replica_group == ReplicaGroup::Map;
        match replica_node.map(|host| self.model.hosts[host].condition) {
            Some(NodeCondition::Removing) => left > 0,
            Some(NodeCondition::Draining) => is_map && left > 0,
            Some(NodeCondition::Away) => is_map && left >= FEWEST_MAP_VOTERS,
            Some(NodeCondition::Open | NodeCondition::Closed) | None => false,
        }
    }

    fn improve(&self) -> Option<PlannedMove> {
        let is_healthy = |placement: &ShardPlacement| {
            placement.replica_nodes.iter().all(|&host| self.model.is_open(host))
        };
        let steps = self.free_placements().filter(|(_, placement)| is_healthy(placement)).flat_map(
            |(at, placement)| {
                placement
                    .replica_nodes
                    .iter()
                    .flat_map(move |&from| self.steps(at, placement, Some(from)))
            },
        );
        self.best(steps, |step| {
            let (from, to) = ends(step);
            // A move would only reverse a difference of one, so that counts as no gain.
            let change = |loads: &[i32]| loads[to] + 1 - from.map_or(0, |from| loads[from]);
            let cost =
                (self.crowding(step), change(&self.index().loads), change(&self.model.loads));
            (cost < (0, 0, 0)).then_some(cost)
        })
    }

    /// Among the cheapest moves, the one whose destination has most shards in common with the other
    /// replicas' nodes.
    fn best<C: Ord>(
        &self,
        steps: impl Iterator<Item = PlannedMove>,
        cost: impl Fn(&PlannedMove) -> Option<C>,
    ) -> Option<PlannedMove> {
        let costed: Vec<_> = steps.filter_map(|step| Some((cost(&step)?, step))).collect();
        let lowest = costed.iter().map(|(cost, _)| cost).min()?;
        let cheapest = costed.iter().filter(|(cost, _)| cost == lowest).map(|&(_, step)| step);
        let shared = self.shared();
        cheapest.min_by_key(|step| Reverse(self.change(step, |a, b| shared[a][b])))
    }

    /// Every move that gives the shard a new replica in place of the one on `from`.
    fn steps(
        &self,
        at: usize,
        placement: &ShardPlacement,
        from: Option<usize>,
    ) -> impl Iterator<Item = PlannedMove> {
        let hosts = 0..self.model.hosts.len();
        let free = hosts.filter(|host| {
            self.model.is_open(*host)
                && !placement.replica_nodes.contains(host)
                && self.model.hosts[*host].room.fits(placement.disk_bytes)
        });
        free.map(move |to| PlannedMove { index: self.index, placement: at, from, to: Some(to) })
    }

    /// How many more pairs of the shard's replicas would be in the same zone.
    fn crowding(&self, step: &PlannedMove) -> i32 {
        self.change(step, |a, b| i32::from(self.model.hosts[a].zone == self.model.hosts[b].zone))
    }

    /// How the move changes the sum of `bond` over all pairs of the shard's nodes.
    fn change(&self, step: &PlannedMove, bond: impl Fn(usize, usize) -> i32) -> i32 {
        let (from, to) = ends(step);
        let staying = self.index().shards[step.placement]
            .replica_nodes
            .iter()
            .filter(|&&host| Some(host) != from);
        staying.map(|&host| bond(to, host) - from.map_or(0, |from| bond(from, host))).sum()
    }

    /// How many of this generation's shards each pair of nodes has in common.
    fn shared(&self) -> Vec<Vec<i32>> {
        let mut shared = vec![vec![0; self.model.hosts.len()]; self.model.hosts.len()];
        for ShardPlacement { replica_nodes, .. } in &self.index().shards {
            replica_nodes
                .iter()
                .for_each(|&a| replica_nodes.iter().for_each(|&b| shared[a][b] += 1));
        }
        shared
    }

    fn free_placements(&self) -> impl Iterator<Item = (usize, &ShardPlacement)> {
        self.index().shards.iter().enumerate().filter(|(_, placement)| placement.is_free)
    }

    fn index(&self) -> &IndexPlacement {
        &self.model.indexes[self.index]
    }
}

fn ends(step: &PlannedMove) -> (Option<usize>, usize) {
    (step.from, step.to.expect("only steps to some seat are compared"))
}
