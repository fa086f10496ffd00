//! A small cluster map and its nodes' reports, for unit tests.

use std::sync::Arc;

use snapdex_mvcc::{FeedCursor, Generation, Incarnation, Position, ShardId};
use snapdex_protocol::map::{BootId, ClusterMap, IndexRouting};
use snapdex_protocol::status::{GroupReport, NodeReport, ReplicaReport};
use snapdex_protocol::{CachedMap, Cluster, MemberId, Network};
use snapdex_schema::{IndexDefinition, KeyType, Mapping, PrimaryKey};

use crate::stream::{ChangeStream, ShardReplicas};

pub const GENERATION: Generation = Generation(1);
pub const SHARD: ShardId = ShardId { generation: GENERATION, number: 0 };
pub const START: Position = Position(10);

/// One shard, on nodes 1, 2 and 3.
pub fn map() -> ClusterMap {
    let name = "t".into();
    let mapping = Mapping::plain(PrimaryKey::single("id", KeyType::Int), []);
    let layout = IndexRouting {
        generation: GENERATION,
        definition: IndexDefinition {
            name,
            shards: 1,
            replicas: 2,
            routing_column: None,
            aliases: Vec::new(),
            caches_counts: true,
            mapping,
        },
        start: FeedCursor::default().at(START),
        shards: vec![(1..=3).map(MemberId).collect()],
        initial_boots: vec![],
    };
    ClusterMap {
        version: 1,
        latest: GENERATION,
        routings: [(GENERATION, Arc::new(layout))].into(),
        ..ClusterMap::default()
    }
}

/// A stream to that shard, whose nodes cannot be reached.
pub fn stream() -> ChangeStream {
    let network = Network::new(&Cluster {
        name: "shop".into(),
        secret: [7; 32].into(),
        identity: Default::default(),
        nodes: Vec::new(),
        stores: Vec::new(),
    });
    let replicas = ShardReplicas::new(network, CachedMap::default(), SHARD, Incarnation(1));
    ChangeStream::new(replicas, &map().routings[&GENERATION].definition.clone().into())
}

/// A sound follower.
pub fn replica_report() -> ReplicaReport {
    ReplicaReport {
        shard: SHARD,
        group: GroupReport { term: 1, voting: true, ..GroupReport::default() },
        ready: true,
        failed: false,
        needs_copy: false,
        lacks_room: None,
        position: START,
        received: Default::default(),
        durable_position: START,
        stream: Default::default(),
        live_versions: 0,
        dead_versions: 0,
        pinned_versions: 0,
        removable_versions: 0,
        unresolved_versions: 0,
        side_records: 0,
        orphaned_side_records: 0,
        oversized_documents: 0,
        horizon: Position(0),
        segments: 0,
        disk_bytes: 0,
    }
}

pub fn node_report(replica: Option<ReplicaReport>) -> NodeReport {
    NodeReport {
        boot: BootId(0),
        map: None,
        map_version: 1,
        disk: Default::default(),
        copied_bytes: 0,
        change_memory_bytes: 0,
        memory_bytes: 0,
        replicas: Vec::from_iter(replica),
        unusable_shards: Vec::new(),
        map_group_nonce: None,
        awaited_witnesses: Vec::new(),
        http: String::new(),
    }
}
