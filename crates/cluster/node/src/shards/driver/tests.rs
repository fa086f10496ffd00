use parking_lot::Mutex;
use snapdex_consensus::{Consensus, StartMode};
use snapdex_mvcc::{
    Change, Command, Commit, FeedEvent, FeedRecord, Generation, HighWaterMarks, Incarnation,
    Serial, Snapshot, Stamp, Writer,
};
use snapdex_protocol::{Cluster, DataFolder, Member, Network};
use snapdex_schema::{Key, KeyType, PrimaryKey, Row};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::*;
use crate::shards::{FeedDispatcher, group_id};

const TIMEOUT: Duration = Duration::from_secs(120);
const SHARD: ShardId = ShardId { generation: Generation(1), number: 0 };
const INCARNATION: Incarnation = Incarnation(1);
/// A batch of this many rows is too large to be acknowledged early without credit.
const BATCH_ROWS: u64 = 12_000;

#[test]
fn an_undecodable_entry_is_an_error_but_an_empty_one_is_not() {
    let decode = |data: &[u8]| {
        decode_batch(&Entry { index: 7, term: 1, nonce: None, data: data.to_vec().into() })
    };
    let batch = ChangeBatch { incarnation: Incarnation(1), first: Serial(1), changes: Vec::new() };
    let encoded = postcard::to_stdvec(&batch).unwrap();

    assert_eq!(decode(&encoded).unwrap(), Some(batch));
    assert_eq!(decode(&[]).unwrap(), None);
    let error = decode(&encoded[..encoded.len() - 1]).unwrap_err();
    assert!(error.to_string().contains("entry 7"));
}

/// A shard's only replica, with a real log, as the link and the feed see it.
struct LoneReplica {
    handle: ReplicaHandle,
    feed: FeedDispatcher,
    _consensus: Consensus,
    sent: Serial,
    position: Position,
}

impl LoneReplica {
    /// Returns it with the driver, which is not running yet.
    async fn open(dir: &Path) -> (LoneReplica, ReplicaDriver, Events, FeedInbox) {
        let member = |name: &str| Member { name: name.into(), address: "127.0.0.1:1".into() };
        let me = member("node").id();
        let cluster = Cluster {
            name: "shop".into(),
            secret: [7; 32].into(),
            identity: Default::default(),
            nodes: vec![member("node")],
            stores: vec![member("store")],
        };
        let folder = DataFolder::claim(dir, &cluster, "node").unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let network = Network::new(&cluster);
        let consensus = Consensus::open(&dir.join("log"), me, network.clone()).unwrap();
        let (group, events) = consensus.join(group_id(SHARD), &[me], 0, StartMode::New).unwrap();
        let feed = FeedDispatcher::default();
        let disk = DiskMonitor::new(&folder, &cluster, me, &listener).unwrap();
        let node = ReplicaDependencies {
            me,
            map: watch::channel(Arc::default()).1,
            database: DatabaseClient::new(me, network, Default::default(), &Handle::current()),
            job_pools: JobPools::new(1, 1 << 30, disk.clone()),
            disk,
            tails: TailMemoryBudget::new(&crate::MemoryShares::of(8 << 30, 1)),
            room: ReplicaRoom::default(),
            idle_checkpoints: IdleCheckpoints::default(),
            feed_time: feed.time.clone(),
            feed_reads: OwnFeedReads::default(),
            cleanup: watch::channel(CleanupStatus::default()).1,
            searched: Arc::default(),
        };
        let mapping = Arc::new(Mapping {
            source: false,
            ..Mapping::plain(PrimaryKey::single("id", KeyType::Text), [])
        });
        let config = ReplicaConfig { shard: SHARD, dir: dir.join("shard"), mapping };
        let replica =
            Replica::open(&config.dir, SHARD, config.mapping.clone(), FeedCursor::default());
        let inbox = feed.subscribe(SHARD);
        let (driver, handle) =
            ReplicaDriver::new(node, config, replica.unwrap(), group, inbox.empty_range.clone());
        (
            LoneReplica {
                handle,
                feed,
                _consensus: consensus,
                sent: Serial(0),
                position: Position(0),
            },
            driver,
            events,
            inbox,
        )
    }

    /// Sends a batch, and waits until it is acknowledged.
    async fn append(&mut self, changes: Vec<Change>) {
        let first = Serial(self.sent.0 + 1);
        self.sent.0 += changes.len() as u64;
        let batch = ChangeBatch { incarnation: INCARNATION, first, changes };
        let batch = bytes::Bytes::from(postcard::to_stdvec(&batch).unwrap());
        loop {
            match self.handle.append(batch.clone()).await {
                Ok((applied, _)) => return assert_eq!(applied.serial, self.sent),
                Err(_not_leader) => sleep(Duration::from_millis(10)).await,
            }
        }
    }

    async fn insert_batch(&mut self, writer: Writer) {
        let stamp = Stamp { writer, command: Command(0) };
        let row = |id| Row { key: Key::Text(format!("{id:020}")), values: Vec::new() };
        let ids = self.sent.0..self.sent.0 + BATCH_ROWS;
        self.append(ids.map(|id| Change::Version(stamp, row(id))).collect()).await;
    }

    fn commit(&mut self, writer: Writer) {
        let mut marks = HighWaterMarks::default();
        marks.advance(SHARD, self.sent);
        let after = FeedCursor::default().at(self.position);
        self.position.0 += 1;
        let event = FeedEvent::Commit(Commit { writer, rolled_back: Default::default(), marks });
        let records = vec![Arc::new(FeedRecord { position: self.position, event })];
        self.feed.dispatch(&FeedBatch { after, through: after.at(self.position), records }, None);
    }

    async fn rows_at(&self, position: Position) -> u64 {
        let snapshot = Snapshot::at(position);
        let state = self.handle.proven(&snapshot, Instant::now() + TIMEOUT).await.unwrap();
        state.views(&snapshot).unwrap().iter().map(|view| view.count()).sum()
    }
}

/// The replay is held until all those writes have been acknowledged, so no speed matters.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bulk_commits_are_acknowledged_during_the_replay_of_a_large_one_and_applied_after_it() {
    const BULK_COMMITS: u64 = 30;
    let dir = tempfile::tempdir().unwrap();
    let (mut replica, mut driver, events, inbox) = LoneReplica::open(dir.path()).await;
    let has_begun = CancellationToken::new();
    let (hold, held) = std::sync::mpsc::channel::<()>();
    let (run_long, begin, held) = (driver.run_long.clone(), has_begun.clone(), Mutex::new(held));
    driver.run_long = Arc::new(move |step| {
        run_long(&mut || {
            begin.cancel();
            let _ = held.lock().recv();
            step();
        });
    });
    let stop = CancellationToken::new();
    let running = tokio::spawn(driver.run(events, inbox, stop.clone()));

    let writer = |id| Writer { incarnation: INCARNATION, id };
    let writes = async {
        replica.append(vec![Change::BackfillComplete(Snapshot::at(Position(0)))]).await;
        replica.insert_batch(writer(0)).await;
        replica.commit(writer(0));
        has_begun.cancelled().await;
        for id in 1..=BULK_COMMITS {
            replica.insert_batch(writer(id)).await;
            replica.commit(writer(id));
        }
    };
    timeout(TIMEOUT, writes).await.expect("the writes wait for the replay");
    let after_large = Snapshot::at(Position(1));
    assert!(replica.handle.proven(&after_large, Instant::now()).await.is_err());

    drop(hold);
    for commits in 1..=BULK_COMMITS + 1 {
        assert_eq!(replica.rows_at(Position(commits)).await, commits * BATCH_ROWS);
    }
    stop.cancel();
    running.await.unwrap().unwrap();
}

/// The driver does not run, as if it were busy with a long log. Another leader's batch is one that this
/// member's handle has not seen.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_leader_whose_replica_has_applied_nothing_acknowledges_after_another_leaders_batches() {
    let dir = tempfile::tempdir().unwrap();
    let (mut replica, driver, _events, _inbox) = LoneReplica::open(dir.path()).await;
    let writer = Writer { incarnation: INCARNATION, id: 1 };
    let changes = vec![Change::Abort(writer); 3];
    let earlier = ChangeBatch { incarnation: INCARNATION, first: Serial(1), changes };
    let earlier = bytes::Bytes::from(postcard::to_stdvec(&earlier).unwrap());
    let writes = async {
        while driver.group.propose(earlier.clone(), None).await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        replica.sent = Serial(3);
        for _ in 0..3 {
            replica.insert_batch(writer).await;
        }
    };
    timeout(TIMEOUT, writes).await.expect("the writes wait for the replica");
}
