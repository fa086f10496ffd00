//! The status of the whole cluster, built by polling every process.
//!
//! Green tells an operator that it is safe to destroy a disk, so it never relies on cached
//! information. Each member must itself report that it votes, and its leader, in the same term,
//! must report that all have caught up. A drained or replaced node holds nothing, so its silence is
//! ignored.

use std::collections::HashMap;
use std::time::Duration;

use snapdex_mvcc::{Position, ShardId};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::failure_detector::GetPeerHealth;
use snapdex_protocol::maintenance::CheckDisk;
use snapdex_protocol::map::{ClusterMap, DesiredNodeState, IndexRouting, MoveStage, ReplicaGroup};
use snapdex_protocol::status::{
    ClusterProblem, ClusterStatus, GroupReport, Health, IndexStatus, MemberStatus, MoveStatus,
    NodeReport, NodeState, ProblemKind, ReplicaStatus, ShardStatus, StoreReport,
};
use snapdex_protocol::to_database::{GetStoreReport, IndexCatalogueEntry, SearchSnapshot};
use snapdex_protocol::to_node::GetNodeReport;
use snapdex_protocol::{ADMISSION_ADVICE, Member, MemberId, Network};

use crate::database_status::{self, StrandedServers};
use crate::placement::{self, NodeReports};
use crate::{problem_diagnosis, shard_problems};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Asks every store and node for its status.
pub async fn gather(
    discovery: &NodeDiscovery,
    stranded: &StrandedServers,
    me: MemberId,
) -> ClusterStatus {
    let members: Vec<_> = discovery.cluster().members().cloned().collect();
    let map = discovery.map.get();
    let (epoch_problem, waiting_claim, mut status, links) = tokio::join!(
        database_status::epoch_problem(&discovery.network, &map, stranded),
        database_status::waiting_claim(&discovery.network, &map, stranded),
        gather_groups(discovery, me),
        discovery.network.call_all(&members, &GetPeerHealth, TIMEOUT)
    );
    if discovery.cluster().identity.id().is_none() {
        return before_first_contact(status, discovery, me);
    }
    let of_members = problem_diagnosis::diagnose(&status, &links, &discovery.network);
    // Stores that have found a loss name the command themselves.
    let is_explained = of_members
        .iter()
        .any(|problem| problem.kind == ProblemKind::History && problem.health == Health::Red);
    status.problems.splice(..0, waiting_claim.or(epoch_problem.filter(|_| !is_explained)));
    status.problems.extend(of_members);
    status.health =
        status.problems.iter().map(|problem| problem.health).fold(status.health, Ord::min);
    status
}

/// A node without the cluster's id can ask no member anything. It knows only which of them refuse it.
fn before_first_contact(
    mut status: ClusterStatus,
    discovery: &NodeDiscovery,
    me: MemberId,
) -> ClusterStatus {
    for member in status.nodes.iter_mut().chain(&mut status.stores) {
        let id = MemberId::of(&member.name);
        member.up = id == me || !discovery.network.is_unreachable(id);
    }
    let name = discovery.network.name_of(me);
    let message = match discovery.network.cluster().identity.awaits_admission() {
        true => ADMISSION_ADVICE.into(),
        false => format!(
            "{name} has not joined a cluster yet, and waits for the database or for a node that has. \
             Start the database, and check that it lists the nodes' addresses. If all the nodes have \
             moved or lost their folders since a failover, admit them with the present primary's \
             address: `snapdex admit --database ADDRESS`."
        ),
    };
    status.problems = vec![database_status::problem(vec![name], Health::Red, message)];
    status
}

async fn gather_groups(discovery: &NodeDiscovery, me: MemberId) -> ClusterStatus {
    let network = &discovery.network;
    let cluster = &discovery.cluster();
    let stores = network.call_all(&cluster.stores, &GetStoreReport, TIMEOUT).await;
    let leader = leader(&stores);
    let present = leader.and_then(|leader| leader.present.as_ref());
    let position = present.map(|present| present.snapshot.position);
    let expected = present.map(|present| present.snapshot.clone());
    let report = GetNodeReport { expected, ..GetNodeReport::default() };
    let members: Vec<_> = cluster.members().cloned().collect();
    let (nodes, disks) = tokio::join!(
        network.call_all(&cluster.nodes, &report, TIMEOUT),
        network.call_all(&members, &CheckDisk, TIMEOUT)
    );
    let map = discovery.map.get();
    let node_reports = NodeReports::new(&nodes, &disks, &NodeReports::default());

    let builder = StatusBuilder { network, map: &map, nodes: &nodes, position };
    let indexes: Vec<_> =
        map.routings.values().map(|routing| builder.index(routing, leader)).collect();
    let store_groups =
        cluster.stores.iter().map(|store| Some(stores.get(&store.id())?.group.clone()));
    let map_groups =
        map.member_nodes(ReplicaGroup::Map).into_iter().map(|id| nodes.get(&id)?.map.clone());
    let all_know_the_map = map.roster.contains_key(&me) && builder.all_know_the_map();
    let mut broken_indexes = failed_indexes(&indexes, leader);
    let stale = present.iter().flat_map(|it| it.indexes.iter()).filter(|index| index.is_stale());
    let stale_indexes: Vec<_> = stale.map(|index| index.name.clone()).collect();
    broken_indexes.extend(stale_indexes.iter().cloned());
    if let Some(present) = present.filter(|_| all_know_the_map) {
        broken_indexes.extend(lost_indexes(network, present, &map).await);
    }
    broken_indexes.sort();
    let health = [
        group_health(&store_groups.collect::<Vec<_>>()),
        group_health(&map_groups.collect::<Vec<_>>()),
        builder.placing_health(ReplicaGroup::Map),
        if all_know_the_map { Health::Green } else { Health::Yellow },
    ];
    let shards = indexes.iter().flat_map(|index| &index.shards).map(|shard| shard.health);

    let member = |member: &Member, report: Option<Option<GroupReport>>| MemberStatus {
        name: member.name.clone(),
        address: member.address.clone(),
        http: nodes.get(&member.id()).map(|report| report.http.clone()),
        up: report.is_some(),
        group: report.flatten(),
        versions: stores.get(&member.id()).map(|report| report.versions),
        disk: disks.get(&member.id()).cloned(),
        zone: map.roster.get(&member.id()).and_then(|node| node.info.zone.clone()),
        state: builder.state(member.id()),
        replicas: map
            .roster
            .contains_key(&member.id())
            .then(|| map.replicas_on(member.id()) as u64),
    };
    let store =
        |store| member(store, stores.get(&store.id()).map(|report| Some(report.group.clone())));
    let node = |node| member(node, nodes.get(&node.id()).map(|report| report.map.clone()));
    let awaits_catalogue =
        |store: &&Member| stores.get(&store.id()).is_some_and(|report| report.awaits_catalogue);
    let locked_out = cluster.stores.iter().filter(awaits_catalogue).map(locked_catalogue);
    let broken = broken_indexes.iter().map(|name| broken_index(name, leader));
    let broken = broken.chain(Vec::from_iter(indexes.iter().filter_map(large_document)));
    let warnings = cluster.stores.iter().flat_map(|store| {
        let remarks = stores.get(&store.id()).into_iter().flat_map(|report| {
            let outage = report.outage.iter().map(|it| (Health::Red, it));
            outage.chain(report.warnings.iter().map(|it| (Health::Green, it)))
        });
        remarks.map(|(health, it)| {
            database_status::problem(vec![store.name.clone()], health, it.clone())
        })
    });
    let awaited = database_status::witness_problem(nodes.values());
    let crowded = placement::node_without_room(&map, &node_reports);
    let warnings = warnings.chain(crowded.map(|node| no_room_for_copy(network.name_of(node))));
    let warnings = warnings.chain(shard_problems::list(&indexes, &map, &disks, network));
    ClusterStatus {
        database: database_status::describe(&map),
        replication: leader.map(|leader| leader.replication.clone()).unwrap_or_default(),
        cluster: cluster.name.clone(),
        protocol_version: map.protocol_version(),
        tables: leader.map_or(Vec::new(), |leader| leader.tables.clone()),
        health: shards.chain(health).min().unwrap_or(Health::Red),
        problems: awaited.into_iter().chain(locked_out).chain(broken).chain(warnings).collect(),
        position,
        stores: cluster.stores.iter().map(store).collect(),
        nodes: cluster.nodes.iter().map(node).collect(),
        indexes,
        moves: map
            .moves
            .iter()
            .map(|(&replica_group, each)| builder.moving(replica_group, each.stage))
            .collect(),
        settled: all_know_the_map && placement::is_settled(&map, &node_reports),
        broken_indexes,
        stale_indexes,
        snapshots: leader.map(|leader| leader.snapshots.clone()).unwrap_or_default(),
        cleanup: leader.and_then(|leader| leader.cleanup.clone()),
        lock_waits: leader.map_or(0, |leader| leader.lock_waits),
    }
}

fn leader(stores: &HashMap<MemberId, StoreReport>) -> Option<&StoreReport> {
    stores.values().filter(|store| store.group.leading).max_by_key(|store| store.group.term)
}

fn no_room_for_copy(name: String) -> ClusterProblem {
    let message = format!(
        "A replica must be copied, but neither {name} nor any other node has room for it. Make room, \
         or add a node."
    );
    ClusterProblem { kind: ProblemKind::Disk, members: vec![name], health: Health::Yellow, message }
}

fn locked_catalogue(Member { name, .. }: &Member) -> ClusterProblem {
    let message = format!(
        "Searches wait and then fail, because the relay of {name} cannot check that the indexes \
         still match their tables. A lock on snapdex.indexes or a system catalogue is in its way, \
         or PostgreSQL's lock table is full. Find the session in pg_locks, and let it finish or \
         end it. If there is none, raise max_worker_processes."
    );
    let members = vec![name.clone()];
    ClusterProblem { kind: ProblemKind::Catalogue, members, health: Health::Red, message }
}

/// Searches fail only if every replica of a shard lacks a document.
fn large_document(IndexStatus { name, shards, .. }: &IndexStatus) -> Option<ClusterProblem> {
    let mut members = Vec::new();
    let mut searches_fail = false;
    for shard in shards {
        let reports = shard.replicas.iter().filter_map(|it| Some((&it.node, it.report.as_ref()?)));
        let ready = reports.filter(|(_, report)| report.ready);
        let (lacking, whole): (Vec<_>, Vec<_>) =
            ready.partition(|(_, report)| report.oversized_documents > 0);
        searches_fail |= !lacking.is_empty() && whole.is_empty();
        members.extend(lacking.into_iter().map(|(node, _)| node.clone()));
    }
    members.sort();
    members.dedup();
    let kind = ProblemKind::LargeDocument;
    if searches_fail {
        let message = format!(
            "A document of the view {name} is too large, so searches that may depend on it fail. \
             Their errors and the nodes' logs give its id. Give it fewer rows or less text."
        );
        return Some(ClusterProblem { kind, members: vec![], health: Health::Red, message });
    }
    let message = format!(
        "A document of the view {name} is too large for {}, so other nodes answer for it. \
         Raise --memory there and rebuild the index, or give the document fewer rows or less text.",
        members.join(", ")
    );
    (!members.is_empty()).then_some(ClusterProblem {
        kind,
        members,
        health: Health::Yellow,
        message,
    })
}

/// Says what is being done about an index that cannot answer.
fn broken_index(name: &str, leader: Option<&StoreReport>) -> ClusterProblem {
    let rebuild = leader.and_then(|it| it.rebuilds.iter().find(|rebuild| rebuild.index == name));
    let mut message = match rebuild.map(|rebuild| rebuild.starts_in_seconds) {
        None => format!(
            "Index {name} is lost, or no longer matches its table: run `snapdex rebuild {name}`."
        ),
        Some(None) => format!("Index {name} is stale, and its automatic rebuild is under way."),
        Some(Some(seconds)) => {
            format!("Index {name} is stale, and its automatic rebuild starts in {seconds} s.")
        }
    };
    if let Some(error) = rebuild.and_then(|rebuild| rebuild.last_error.as_ref()) {
        message += &format!(" The last attempt failed: {error}.");
    }
    ClusterProblem { kind: ProblemKind::BrokenIndex, members: vec![], health: Health::Red, message }
}

/// The database's indexes that have a shard of which every copy has failed or is damaged. They are
/// about to be marked as stale.
fn failed_indexes(indexes: &[IndexStatus], leader: Option<&StoreReport>) -> Vec<String> {
    let present = leader.and_then(|leader| leader.present.as_ref());
    let is_wanted = |index: &&IndexStatus| {
        present
            .is_some_and(|present| present.generation(&index.name).ok() == Some(index.generation))
    };
    let has_failed = |index: &&IndexStatus| {
        let is_unfit = |replica: &ReplicaStatus| {
            replica.report.as_ref().is_some_and(|report| !report.ready || report.failed)
        };
        index.shards.iter().any(|shard| shard.replicas.iter().all(is_unfit))
    };
    indexes.iter().filter(is_wanted).filter(has_failed).map(|index| index.name.clone()).collect()
}

/// The indexes that the database had `before` the map was read, and still has, but the map lacks.
async fn lost_indexes(network: &Network, before: &SearchSnapshot, map: &ClusterMap) -> Vec<String> {
    let is_missing = |index: &&IndexCatalogueEntry| {
        !index.is_stale() && !map.routings.contains_key(&index.generation)
    };
    let missing: Vec<_> = before.indexes.iter().filter(is_missing).collect();
    if missing.is_empty() {
        return Vec::new();
    }
    let stores = network.call_all(&network.stores(), &GetStoreReport, TIMEOUT).await;
    let now = leader(&stores).and_then(|leader| leader.present.as_ref());
    let is_wanted =
        |index: &&IndexCatalogueEntry| now.is_none_or(|now| now.indexes.contains(index));
    missing.into_iter().filter(is_wanted).map(|index| index.name.clone()).collect()
}

struct StatusBuilder<'a> {
    network: &'a Network,
    map: &'a ClusterMap,
    nodes: &'a HashMap<MemberId, NodeReport>,
    position: Option<Position>,
}

impl StatusBuilder<'_> {
    /// Whether every node that should be up is up, and has exactly this version of the map.
    fn all_know_the_map(&self) -> bool {
        self.map.roster.iter().all(|(id, node)| match self.nodes.get(id) {
            Some(report) => report.map_version == self.map.version,
            None => node.is_away || node.desired_state != DesiredNodeState::Serving,
        })
    }

    fn state(&self, id: MemberId) -> Option<NodeState> {
        let node = self.map.roster.get(&id)?;
        Some(match node.desired_state {
            DesiredNodeState::Serving if node.is_away => NodeState::Away,
            DesiredNodeState::Serving => NodeState::Serving,
            DesiredNodeState::Draining if self.map.replicas_on(id) == 0 => NodeState::Drained,
            DesiredNodeState::Draining => NodeState::Draining,
            DesiredNodeState::Removing => NodeState::Removing,
        })
    }

    fn moving(&self, replica_group: ReplicaGroup, stage: MoveStage) -> MoveStatus {
        let (stage, from, to) = match stage {
            MoveStage::Copying { to, from } => ("copying", from, Some(to)),
            MoveStage::Switching(from) => ("switching", Some(from), None),
            MoveStage::Retiring(from) => ("retiring", Some(from), None),
        };
        let shard = if let ReplicaGroup::Shard(shard) = replica_group { Some(shard) } else { None };
        let routing = shard.and_then(|shard| self.map.routings.get(&shard.generation));
        MoveStatus {
            index: routing.map(|routing| routing.definition.name.clone()),
            shard: shard.map(|shard| shard.number),
            stage: stage.into(),
            from: from.map(|node| self.network.name_of(node)),
            to: to.map(|node| self.network.name_of(node)),
        }
    }

    /// A group is not green while a replica is being moved, or is missing.
    fn placing_health(&self, replica_group: ReplicaGroup) -> Health {
        let is_placed = self.map.stage(replica_group).is_none()
            && !placement::lacks_copies(self.map, replica_group);
        if is_placed { Health::Green } else { Health::Yellow }
    }

    fn index(&self, routing: &IndexRouting, leader: Option<&StoreReport>) -> IndexStatus {
        let present = leader.and_then(|leader| leader.present.as_ref());
        let name = present.and_then(|present| present.name_of(routing.generation));
        IndexStatus {
            name: name.unwrap_or(&routing.definition.name).into(),
            generation: routing.generation,
            shards: routing.iter().map(|(shard, _)| self.shard(shard)).collect(),
            build: leader.and_then(|leader| leader.builds.get(&routing.generation).copied()),
        }
    }

    fn shard(&self, shard: ShardId) -> ShardStatus {
        let member_nodes = self.map.member_nodes(ReplicaGroup::Shard(shard));
        let replicas: Vec<_> =
            member_nodes.into_iter().map(|node| self.replica(shard, node)).collect();
        let group =
            |replica: &ReplicaStatus| replica.report.as_ref().map(|report| report.group.clone());
        let is_current = |replica: &ReplicaStatus| {
            replica.lag == Some(0)
                && replica.report.as_ref().is_some_and(|it| it.ready && !it.failed)
        };
        let currency = if replicas.iter().all(is_current) { Health::Green } else { Health::Yellow };
        let leaders = replicas.iter().filter(|replica| group(replica).is_some_and(|g| g.leading));
        let leader = leaders.max_by_key(|replica| group(replica).map(|group| group.term));
        ShardStatus {
            number: shard.number,
            health: group_health(&replicas.iter().map(group).collect::<Vec<_>>())
                .min(currency)
                .min(self.placing_health(ReplicaGroup::Shard(shard))),
            leader: leader.map(|replica| replica.node.clone()),
            replicas,
        }
    }

    fn replica(&self, shard: ShardId, node: MemberId) -> ReplicaStatus {
        let reports = self.nodes.get(&node).into_iter().flat_map(|report| &report.replicas);
        let report = reports.into_iter().find(|report| report.shard == shard).cloned();
        let lag = self.position.zip(report.as_ref());
        let lag = lag.map(|(position, report)| position.0.saturating_sub(report.position.0));
        ReplicaStatus { node: self.network.name_of(node), lag, report }
    }
}

/// The health of a Raft group, from what each member said, if it answered.
fn group_health(members: &[Option<GroupReport>]) -> Health {
    let leaders = members.iter().flatten().filter(|member| member.leading);
    let Some(leader) = leaders.max_by_key(|leader| leader.term) else { return Health::Red };
    let follows = |member: &Option<GroupReport>| {
        member
            .as_ref()
            .is_some_and(|member| member.voting && !member.paired && member.term == leader.term)
    };
    // A voter that was removed while it was silent may not have heard of that.
    let is_complete = leader.all_in_sync && leader.membership.members().count() >= members.len();
    if is_complete && members.iter().all(follows) { Health::Green } else { Health::Yellow }
}
