//! A link between a database that does nothing and nodes whose answers the test gives by hand.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_link::{Claimant, CommitFeed, Database, Index, Link, Role, Server, Token, Transaction};
use snapdex_mvcc::{
    ChangeBatch, Command, FeedCursor, Generation, Incarnation, Position, Serial, Snapshot,
};
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::map::{ClusterMap, IndexRouting};
use snapdex_protocol::record::{
    DatabaseRecord, EnrolledServer, Enrolment, Epoch, Floor, FolderId, Seat,
};
use snapdex_protocol::status::{PinStatus, StoreReport};
use snapdex_protocol::to_database::{
    DatabaseError, HorizonLease, LeaseReply, PinSnapshot, SearchSnapshot, SpendFirstScrollId,
};
use snapdex_protocol::to_node::{
    AppendBatch, AppendReply, AppliedSerial, CommitNotice, LogEntryId, MapAuthority, MapOffer,
    NotLeader, WatchMap,
};
use snapdex_protocol::{Cluster, Member, MemberId, Network, Router, bind};
use snapdex_schema::{
    Field, FieldType, IndexDefinition, Key, KeyType, Mapping, PrimaryKey, Result, Row, Value,
};
use tokio::sync::{mpsc, oneshot, watch};

pub const EPOCH: Epoch = Epoch { number: 1, nonce: 3 };
pub const INCARNATION: Incarnation = Incarnation(Incarnation::before_epoch(EPOCH.number).0 + 5);
pub const NODES: [&str; 3] = ["a", "b", "c"];
pub const TITLE_BYTES: usize = 100;

pub struct FakeCluster {
    pub link: Link,
    pub index: Index,
    /// How often a node has been told that an entry is committed.
    pub tellings: watch::Receiver<usize>,
    /// The highest serial in an answer that the link has passed on to the followers.
    pub heard: watch::Receiver<Serial>,
    /// The node that takes empty batches. The others reject them.
    pub leader: watch::Sender<&'static str>,
    deliveries: mpsc::Receiver<DeliveredBatch>,
}

/// A batch that a node has been sent. Dropping it is the answer of a node that lost its lead.
pub struct DeliveredBatch {
    pub node: &'static str,
    pub shard: u16,
    pub batch: ChangeBatch,
    pub reply: oneshot::Sender<Result<AppliedSerial, NotLeader>>,
}

impl FakeCluster {
    /// Every node holds every shard.
    pub async fn new(shards: u16) -> FakeCluster {
        FakeCluster::of(definition(shards)).await
    }

    pub async fn of(definition: IndexDefinition) -> FakeCluster {
        let shards = definition.shards;
        let mut listeners = Vec::new();
        let mut nodes = Vec::new();
        for name in NODES {
            let listener = bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            nodes.push(Member { name: name.into(), address });
            listeners.push((name, listener));
        }
        let cluster = cluster_of(nodes);
        let generation = Generation(1);
        let layout = IndexRouting {
            generation,
            definition: definition.clone(),
            start: Default::default(),
            shards: vec![NODES.map(MemberId::of).to_vec(); shards.into()],
            initial_boots: vec![],
        };
        let routings = [(generation, Arc::new(layout))].into();
        let map = Arc::new(ClusterMap {
            version: 1,
            latest: generation,
            routings,
            map_voters: NODES.map(MemberId::of).into(),
            record: record(),
            ..ClusterMap::default()
        });
        let (delivered, deliveries) = mpsc::channel(1);
        let (told, tellings) = watch::channel(0);
        let (hear, heard) = watch::channel(Serial(0));
        let leader = watch::Sender::new(NODES[0]);
        for (name, listener) in listeners {
            let (told, hear) = (told.clone(), hear.clone());
            let node = node(name, &map, leader.subscribe(), delivered.clone());
            let node = node.message(move |notice: CommitNotice| {
                told.send_modify(|count| *count += 1);
                hear.send_modify(|heard| *heard = Serial(notice.logged.index).max(*heard));
            });
            tokio::spawn(node.serve(listener, &cluster));
        }
        let database = Arc::new(IdleDatabase::default());
        let indexes = [(generation, definition.into())];
        let link =
            Link::start(INCARNATION, database, &holder(Network::new(&cluster)).await, indexes);
        let index = link.index(generation).unwrap();
        FakeCluster { index, link, tellings, heard, leader, deliveries }
    }

    pub async fn delivery(&mut self) -> DeliveredBatch {
        let next = tokio::time::timeout(Duration::from_secs(120), self.deliveries.recv());
        next.await.expect("the link sent nothing").unwrap()
    }

    /// Inserts a row, which its key routes.
    pub async fn insert(&self, transaction: &mut Transaction, key: i64) -> Result<()> {
        let values = vec![Value::Text("x".repeat(TITLE_BYTES))];
        let row = Row { key: Key::Int(key), values };
        transaction.version(&self.index, Command(0), &Value::Int(key), row).await
    }
}

impl DeliveredBatch {
    pub fn last(&self) -> Serial {
        Serial(self.batch.first.0 + self.batch.changes.len() as u64 - 1)
    }

    pub fn acknowledge(self) {
        let applied = AppliedSerial { incarnation: INCARNATION, serial: self.last() };
        self.answer(Ok(applied));
    }

    pub fn answer(self, answer: Result<AppliedSerial, NotLeader>) {
        _ = self.reply.send(answer);
    }
}

fn node(
    node: &'static str,
    map: &Arc<ClusterMap>,
    leader: watch::Receiver<&'static str>,
    delivered: mpsc::Sender<DeliveredBatch>,
) -> Router {
    Router::default()
        .request_with(map, async |map, watch: WatchMap| match watch.is_confirmed {
            false => Some(MapOffer { map, authority: MapAuthority::Leader }),
            true => std::future::pending().await,
        })
        .request(move |AppendBatch { shard, batch }| {
            let (delivered, (reply, replied)) = (delivered.clone(), oneshot::channel());
            let batch: ChangeBatch = postcard::from_bytes(&batch).unwrap();
            let leads = *leader.borrow() == node;
            let applied = async move {
                if batch.changes.is_empty() && !leads {
                    return Err(NotLeader::default());
                }
                if batch.changes.is_empty() && batch.first == Serial(1) {
                    return Ok(AppliedSerial { incarnation: batch.incarnation, serial: Serial(0) });
                }
                _ = delivered
                    .send(DeliveredBatch { node, shard: shard.number, batch, reply })
                    .await;
                replied.await.unwrap_or(Err(NotLeader::default()))
            };
            async {
                let applied = applied.await?;
                let logged = LogEntryId { term: 1, index: applied.serial.0 };
                Ok(AppendReply { applied, logged, is_busy: false })
            }
        })
}

pub fn definition(shards: u16) -> IndexDefinition {
    let mapping = Mapping::plain(
        PrimaryKey::single("id", KeyType::Int),
        [Field::new("title", FieldType::Text)],
    );
    IndexDefinition {
        name: "t".into(),
        shards,
        replicas: 2,
        routing_column: None,
        aliases: Vec::new(),
        caches_counts: true,
        mapping,
    }
}

/// It believes that it leads, and by default can never confirm that.
#[derive(Default)]
pub struct IdleDatabase {
    feed: CommitFeed,
    can_confirm: bool,
    pub link: OnceLock<Link>,
    /// The generations that it has been told are lost.
    pub stale: Mutex<Vec<Generation>>,
}

impl IdleDatabase {
    pub fn confirmed() -> IdleDatabase {
        IdleDatabase { can_confirm: true, ..IdleDatabase::default() }
    }
}

#[async_trait]
impl Database for IdleDatabase {
    fn is_leading(&self) -> bool {
        true
    }

    fn feed(&self) -> &CommitFeed {
        &self.feed
    }

    fn link(&self) -> Option<Link> {
        self.link.get().cloned()
    }

    async fn fresh(&self) -> Result<SearchSnapshot, DatabaseError> {
        let FeedCursor { position, nonce } = self.feed.end();
        let snapshot = Snapshot { position, running: None, own: None, nonce };
        let fresh = SearchSnapshot::new(snapshot, Arc::default());
        self.can_confirm.then_some(fresh).ok_or(DatabaseError::NotLeading)
    }

    async fn resolve(&self, _: &str, _: Option<Duration>) -> Result<SearchSnapshot, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn pin(&self, _: PinSnapshot) -> Result<String, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn unpin(&self, _: &[String]) -> Result<(), DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn spend_first_scroll_id(&self, _: SpendFirstScrollId) -> Result<bool, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn pin_tokens(&self) -> Result<Vec<Token>, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn release_pin(&self, _: u64) -> Result<(), DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn renew(&self, _: HorizonLease) -> Result<LeaseReply, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn settle_horizon(&self) -> Result<Position, DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn set_cleanup(&self, _: bool) -> Result<(), DatabaseError> {
        Err(DatabaseError::NotLeading)
    }

    async fn clean_up(&self, _: Position) -> CleanupProgress {
        unreachable!("these nodes ask nothing")
    }

    async fn trim_feed(&self, _: snapdex_link::FeedTrim) {}

    async fn fail_build(&self, _: Generation) {}

    async fn mark_stale(&self, generation: Generation) {
        self.stale.lock().push(generation);
    }

    async fn indexes_to_rebuild(&self) -> Vec<String> {
        Vec::new()
    }

    async fn rebuild(&self, _: &str) -> Result<(), String> {
        unreachable!("no index is stale")
    }

    async fn describe(&self) -> StoreReport {
        unreachable!("these nodes ask nothing")
    }
}

/// A cluster that has these nodes, and no stores.
pub fn cluster_of(nodes: Vec<Member>) -> Cluster {
    let identity = Default::default();
    Cluster { name: "shop".into(), secret: [7; 32].into(), identity, nodes, stores: vec![] }
}

fn store() -> Member {
    Member { name: "store".into(), address: "store:1".into() }
}

/// The record in which the test's database holds [`EPOCH`].
pub fn record() -> DatabaseRecord {
    let seats = vec![Seat { member: store(), moved_from: None }];
    let holder = EnrolledServer {
        seats,
        folder: FolderId(1),
        enrolment: Enrolment::Complete(Floor::default()),
    };
    DatabaseRecord { epoch: EPOCH, holder: Some(holder), ..DatabaseRecord::default() }
}

/// A claimant that follows the nodes' map, and does not lead yet.
pub fn follower(network: Network) -> (Claimant, NodeDiscovery) {
    let discovery = NodeDiscovery::open(std::path::Path::new("no-such-folder"), network.clone());
    let map = discovery.map.clone();
    tokio::spawn(async move { map.follow(&network).await });
    let claimant = Claimant::new(discovery.clone(), store(), Some(EPOCH));
    tokio::spawn(claimant.clone().run(Arc::new(IdleDatabase::default())));
    (claimant, discovery)
}

/// A claimant that holds [`EPOCH`], which the nodes' map must have.
pub async fn holder(network: Network) -> Claimant {
    let (claimant, discovery) = follower(network);
    discovery.map.wait_for(|map, _| map.record.epoch == EPOCH).await;
    claimant.set_role(Role::Primary);
    claimant.subscribe().wait_for(|standing| standing.epoch().is_some()).await.unwrap();
    claimant
}

#[async_trait]
impl Server for IdleDatabase {
    async fn folder(&self) -> Option<FolderId> {
        Some(FolderId(1))
    }

    async fn mark(&self) -> Option<Floor> {
        None
    }

    async fn floor(&self) -> Option<Floor> {
        None
    }

    async fn contains(&self, _: Floor) -> Option<bool> {
        Some(true)
    }

    fn last_incarnation(&self) -> Incarnation {
        INCARNATION
    }
}
