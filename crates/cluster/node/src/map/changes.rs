//! Changes to the cluster map. A link adds and drops generations, and nodes and operators change
//! the roster. Each change is idempotent, and a rejected one changes nothing.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Generation, ShardId};
use snapdex_protocol::map::{
    ClusterMap, DesiredNodeState, IndexRouting, NodeInfo, ReplicaGroup, RosterEntry,
};
use snapdex_protocol::to_node::{ChangeMap, GenerationChange, GetNodeReport, NotLeader};
use snapdex_protocol::{MemberId, Membership, requests};
use snapdex_schema::{Error, ErrorKind, IndexDefinition, Result};

use super::MapGroupMember;
use crate::placement::{self, NodeReports};
use crate::shards::group_id;

/// How long a node may take to answer before it counts as down.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_NODES: usize = 1000;
/// Below this rate, the transfer of a single chunk would time out.
const MIN_COPY_BYTES_PER_SECOND: u64 = 64 << 10;

/// Changes the roster or the settings. The reply is a map from after the change.
#[derive(Serialize, Deserialize)]
pub enum ChangeRoster {
    /// Adds a node, or updates its address and zone.
    Register(NodeInfo),
    /// Drains the node of this name, removes it, or has it serve again.
    Assign(String, DesiredNodeState),
    /// Changes the settings that are given.
    Set { replace_after_seconds: Option<u64>, copy_bytes_per_second: Option<u64> },
}

requests! {
    ChangeRoster = 32 => Result<Result<Arc<ClusterMap>>, NotLeader>;
}

impl MapGroupMember {
    /// Adds or drops generations, if this node leads the group and the caller holds the epoch.
    pub async fn change(
        &self,
        ChangeMap { epoch, change }: ChangeMap,
    ) -> Result<Arc<ClusterMap>, NotLeader> {
        let is_holder = |map: &ClusterMap| map.record.epoch == epoch;
        let edited = match change {
            GenerationChange::Drop(dropped) => {
                self.edit(|map| is_holder(map).then(|| drop_generations(map, &dropped))).await
            }
            GenerationChange::RaiseReplicas(generation, replicas) => {
                let raise = |map: &mut ClusterMap| raise_replicas(map, generation, replicas);
                self.edit(|map| is_holder(map).then(|| raise(map))).await
            }
            GenerationChange::Add { generation, definition, start } => {
                self.group.read_index().await.map_err(|_| self.not_leader())?;
                let nodes = self.copy.get().nodes();
                let poll_members = GetNodeReport::default();
                let up = self.network.call_all(&nodes, &poll_members, POLL_TIMEOUT).await;
                let initial_boots = up.values().map(|report| report.boot).collect();
                let routing =
                    IndexRouting { generation, definition, start, shards: vec![], initial_boots };
                let node_reports =
                    NodeReports::new(&up, &Default::default(), &NodeReports::default());
                self.edit(|map| is_holder(map).then(|| add_generation(map, &node_reports, routing)))
                    .await
            }
        };
        Ok(edited?.1)
    }

    /// Changes the roster, if this node leads the group.
    pub async fn change_roster(
        &self,
        change: ChangeRoster,
    ) -> Result<Result<Arc<ClusterMap>>, NotLeader> {
        if let ChangeRoster::Assign(name, DesiredNodeState::Removing) = &change {
            self.group.read_index().await.map_err(|_| self.not_leader())?;
            let mut named = self.copy.get().nodes();
            named.retain(|node| node.name == *name);
            if !self
                .network
                .call_all(&named, &GetNodeReport::default(), POLL_TIMEOUT)
                .await
                .is_empty()
            {
                let advice = "drain it and switch it off before you remove it";
                return Ok(Err(refusal(format!("{name} is running; {advice}"))));
            }
        }
        let (outcome, map) = self.edit(|map| apply(map, change)).await?;
        Ok(outcome.map(|()| map))
    }
}

/// A generation that is not newer than the latest is ignored. It is a retry, or comes from a
/// deposed leader.
fn add_generation(map: &mut ClusterMap, node_reports: &NodeReports, mut routing: IndexRouting) {
    if routing.generation <= map.latest {
        return;
    }
    if let Err(error) = check_generation(map, &routing) {
        return tracing::error!("generation {} is refused: {error}", routing.generation);
    }
    routing.shards =
        placement::place_generation(map, node_reports, routing.generation, &routing.definition);
    let founded =
        |(shard, replica_nodes)| (ReplicaGroup::Shard(shard), Membership::initial(replica_nodes));
    map.memberships.extend(routing.iter().map(founded));
    map.latest = routing.generation;
    map.routings.insert(routing.generation, routing.into());
}

/// Every node applies the map again at each start. So a generation that they could not open would
/// stop them all for good, and must not be logged.
fn check_generation(map: &ClusterMap, routing: &IndexRouting) -> Result<()> {
    snapdex_query::check_definition(&routing.definition)?;
    let first_group = |generation| group_id(ShardId { generation, number: 0 });
    let first = first_group(routing.generation);
    if map.routings.keys().any(|&other| first_group(other) == first) {
        return Err(refusal("its shards would have the ids of other Raft groups".into()));
    }
    Ok(())
}

/// Placement then adds the copies that each shard lacks.
fn raise_replicas(map: &mut ClusterMap, generation: Generation, replicas: u16) {
    let replicas = replicas.min(IndexDefinition::MAX_REPLICAS);
    let routing = map.routings.get_mut(&generation);
    if let Some(routing) = routing.filter(|it| it.definition.replicas < replicas) {
        Arc::make_mut(routing).definition.replicas = replicas;
    }
}

fn drop_generations(map: &mut ClusterMap, dropped: &[Generation]) {
    let is_kept = |replica_group: &ReplicaGroup| match replica_group {
        ReplicaGroup::Map => true,
        ReplicaGroup::Shard(shard) => !dropped.contains(&shard.generation),
    };
    map.routings.retain(|generation, _| !dropped.contains(generation));
    map.moves.retain(|replica_group, _| is_kept(replica_group));
    map.memberships.retain(|replica_group, _| is_kept(replica_group));
}

fn apply(map: &mut ClusterMap, change: ChangeRoster) -> Result<()> {
    match change {
        ChangeRoster::Register(info) => register(map, info),
        ChangeRoster::Assign(name, desired_state) => assign(map, &name, desired_state),
        ChangeRoster::Set { replace_after_seconds: None, copy_bytes_per_second: None } => Ok(()),
        ChangeRoster::Set { replace_after_seconds, copy_bytes_per_second } => {
            if replace_after_seconds == Some(0) {
                return Err(refusal("[replace_after_seconds] must be at least 1".into()));
            }
            if copy_bytes_per_second.is_some_and(|rate| rate < MIN_COPY_BYTES_PER_SECOND) {
                return Err(refusal(format!(
                    "[copy_bytes_per_second] must be at least {MIN_COPY_BYTES_PER_SECOND}"
                )));
            }
            let mut settings = map.settings;
            settings.replace_after_seconds =
                replace_after_seconds.unwrap_or(settings.replace_after_seconds);
            settings.copy_bytes_per_second =
                copy_bytes_per_second.unwrap_or(settings.copy_bytes_per_second);
            map.set_settings(settings);
            Ok(())
        }
    }
}

fn register(map: &mut ClusterMap, info: NodeInfo) -> Result<()> {
    let id = info.member.id();
    if let Some(known) = map.roster.get_mut(&id) {
        map.moved.extend((known.info.member != info.member).then_some(id));
        known.info = info;
    } else if map.roster.len() < MAX_NODES {
        map.roster.insert(id, RosterEntry::new(info));
    } else {
        return Err(refusal(format!("the cluster has {MAX_NODES} nodes already; remove some")));
    }
    Ok(())
}

fn assign(map: &mut ClusterMap, name: &str, desired_state: DesiredNodeState) -> Result<()> {
    let id = MemberId::of(name);
    let is_other = |&(&other, node): &(&MemberId, &RosterEntry)| {
        other != id && node.desired_state == DesiredNodeState::Serving && !node.is_away
    };
    let others = map.roster.iter().filter(is_other).count();
    // A shard needs this node if it is here, or may have to come here from a node that is draining.
    let is_leaving = |node: &MemberId| {
        let entry = map.roster.get(node);
        *node == id || entry.is_some_and(|entry| entry.desired_state == DesiredNodeState::Draining)
    };
    let shards = map.routings.values().flat_map(|routing| {
        let moving = routing.shards.iter().filter(|nodes| nodes.iter().any(is_leaving));
        // A shard that lacks copies is about to get one on each node that serves.
        let due = routing.definition.copies().min(others + 1);
        moving.map(move |replica_nodes| (replica_nodes.len().max(due), &routing.definition.name))
    });
    let most_copies = shards.max();
    let Some(node) = map.roster.get_mut(&id) else {
        return Err(refusal(format!("no node is called {name}; `snapdex status` lists them")));
    };
    match (desired_state, most_copies) {
        _ if node.desired_state == desired_state => {}
        (DesiredNodeState::Draining, _) if others == 0 => {
            return Err(refusal(format!("{name} is the last node that serves; add another first")));
        }
        (DesiredNodeState::Draining, Some((copies, index))) if others < copies => {
            return Err(refusal(format!(
                "[{index}] has {copies} copies of each shard, or is about to, and without {name} only \
                 {others} nodes would serve; add a node first"
            )));
        }
        _ => node.desired_state = desired_state,
    }
    Ok(())
}

pub(super) fn refusal(reason: String) -> Error {
    ErrorKind::Invalid.because(reason)
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::Member;
    use snapdex_query::parse_definition;
    use snapdex_schema::{Column, ColumnType, FieldId, IndexDefinition, IndexSort};

    use super::*;

    fn add(map: &mut ClusterMap, generation: Generation, spoil: fn(&mut IndexDefinition)) -> bool {
        let columns = [Column::new("id", ColumnType::BigInt)];
        let mut definition = parse_definition("t", &["id"], &columns, "{}").unwrap();
        spoil(&mut definition);
        let (start, shards, initial_boots) = Default::default();
        let routing = IndexRouting { generation, definition, start, shards, initial_boots };
        let before = map.clone();
        add_generation(map, &NodeReports::default(), routing);
        *map != before
    }

    #[test]
    fn a_change_that_nodes_could_not_apply_leaves_the_map_as_it_was() {
        let mut map = ClusterMap::default();
        let member = Member { name: "a".into(), address: "a:1".into() };
        register(&mut map, NodeInfo { member, zone: None }).unwrap();
        let spoilers: [fn(&mut IndexDefinition); 4] = [
            |it| it.shards = 0,
            |it| it.shards = 5000,
            |it| it.replicas = u16::MAX,
            |it| it.mapping.sort.push(IndexSort { field: FieldId(3), descending: false }),
        ];
        for spoil in spoilers {
            assert!(!add(&mut map, Generation::new(1, 5), spoil));
        }
        assert!(add(&mut map, Generation::new(1, 5), |_| ()));
        // A group's id has no room for this bit.
        assert!(!add(&mut map, Generation::new(2, 1 << 60 | 5), |_| ()));
        assert!(add(&mut map, Generation::new(2, 6), |_| ()));

        let set = ChangeRoster::Set { replace_after_seconds: None, copy_bytes_per_second: Some(0) };
        assert!(apply(&mut map, set).is_err());
    }

    #[test]
    fn a_drain_is_refused_if_a_copy_that_is_about_to_be_added_needs_the_node() {
        let drain = |replicas| {
            let mut map = ClusterMap::default();
            for name in ["old", "new"] {
                let member = Member { name: name.into(), address: name.into() };
                register(&mut map, NodeInfo { member, zone: None }).unwrap();
            }
            let columns = [Column::new("id", ColumnType::BigInt)];
            let definition = parse_definition("t", &["id"], &columns, "{}").unwrap();
            let routing = IndexRouting {
                generation: Generation(1),
                definition: IndexDefinition { replicas, ..definition },
                start: Default::default(),
                shards: vec![vec![MemberId::of("old")]],
                initial_boots: Vec::new(),
            };
            map.routings.insert(routing.generation, Arc::new(routing));
            assign(&mut map, "old", DesiredNodeState::Draining)
        };
        assert!(drain(0).is_ok());
        assert!(drain(2).unwrap_err().reason.contains("2 copies"));
    }
}
