//! Three stores and a search node in one process, each on a runtime of its own, driven over SQL.

mod indexes;
mod locks;
mod memory;
mod replication;
mod tokens;

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use snapdex_protocol::to_database::DatabaseError;
use snapdex_protocol::{Cluster, Member, Network, Request};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// It lets the stores measure their scans and tokens.
#[global_allocator]
static ALLOCATOR: snapdex_runtime::memory::Allocator = snapdex_runtime::memory::Allocator;

/// One cluster runs at a time. The threads of a process share the kernel's lock on its memory map, and
/// with dozens of clusters a store can wait for that until the others elect another leader.
static TURN: Mutex<()> = Mutex::new(());

const STORES: usize = 3;

/// How long anything may take before the test gives up.
const TIMEOUT: Duration = Duration::from_secs(120);

const TABLE: &str = "CREATE TABLE t (id bigint PRIMARY KEY, n bigint, note text)";
const INDEX: &str = r#"SELECT snapdex.create_index('t', '{
    "settings": {"number_of_shards": 3, "routing_column": "n"},
    "mappings": {"properties": {"n": {"type": "long"}}}}')"#;

/// Something that runs in a folder until it is dropped.
struct SimulatedProcess(Option<Runtime>, PathBuf);

struct TestCluster {
    stores: [Option<SimulatedProcess>; STORES],
    _node: SimulatedProcess,
    cluster: Cluster,
    sql: [String; STORES],
    /// Each of a store's memory budgets, or `None` for the defaults.
    budget_bytes: Option<u64>,
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

struct Session(Client);

impl SimulatedProcess {
    fn start(
        dir: PathBuf,
        run: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) -> SimulatedProcess {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        runtime.spawn(async { eprintln!("a process has ended: {:?}", run.await) });
        SimulatedProcess(Some(runtime), dir)
    }
}

impl Drop for SimulatedProcess {
    fn drop(&mut self) {
        let runtime = self.0.take();
        let _ = std::thread::spawn(|| drop(runtime)).join();
        // Its own threads outlive the runtime for a moment, as those of a real process would not.
        let _ = std::fs::File::open(self.1.join("log/log/LOCK")).and_then(|lock| lock.lock());
    }
}

/// An address that is free, on a loopback host that no other test is likely to be using.
fn address() -> String {
    let [a, b, c, _] = getrandom::u32().unwrap().to_le_bytes();
    let listener = TcpListener::bind(format!("127.{}.{b}.{}:0", a.max(1), c.clamp(1, 254)));
    listener
        .or_else(|_| TcpListener::bind("127.0.0.1:0"))
        .unwrap()
        .local_addr()
        .unwrap()
        .to_string()
}

async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, attempts).await.unwrap_or_else(|_| panic!("{what}: not in time"))
}

impl TestCluster {
    fn start() -> TestCluster {
        TestCluster::with_budgets(None)
    }

    fn with_budgets(budget_bytes: Option<u64>) -> TestCluster {
        let _turn = TURN.lock();
        let member = |name: String| Member { name, address: address() };
        let stores = (0..STORES).map(|at| member(format!("store-{at}"))).collect();
        let cluster = Cluster {
            name: "test".into(),
            secret: [7; 32].into(),
            identity: Default::default(),
            nodes: vec![member("node".into())],
            stores,
        };
        let dir = TempDir::new().unwrap();
        let _node = SimulatedProcess::start(
            dir.path().join("node"),
            snapdex_node::run(snapdex_node::Config {
                cores: 4,
                memory: snapdex_node::MemoryShares {
                    process_bytes: None,
                    cache_bytes: 1 << 24,
                    request_bytes: 1 << 28,
                    change_bytes: 1 << 30,
                    ..snapdex_node::MemoryShares::of(8 << 30, 2)
                },
                slow_search: snapdex_node::DEFAULT_SLOW_SEARCH,
                shutdown: Default::default(),
                max_connections: 1024,
                bookmark: Default::default(),
                join: Vec::new(),
                zone: None,
                cluster: cluster.clone(),
                name: "node".into(),
                dir: dir.path().join("node"),
                http: address(),
                cors_origins: Vec::new(),
                demo_seller: None,
                certificate: None,
                is_open_on_loopback: true,
                listen: None,
            }),
        );
        let sql = [(); STORES].map(|()| address());
        let mut rig = TestCluster {
            stores: Default::default(),
            _node,
            cluster,
            sql,
            budget_bytes,
            dir,
            _turn,
        };
        (0..STORES).for_each(|at| rig.start_store(at));
        rig
    }

    /// A rig whose table `t` has the rows (1, 10) and (2, 20), and a session on it.
    async fn with_rows() -> (TestCluster, Session) {
        let rig = TestCluster::start();
        rig.whole().await;
        let session = rig.connect().await;
        session.run(&format!("{TABLE}; INSERT INTO t VALUES (1, 10), (2, 20)")).await;
        (rig, session)
    }

    fn store_dir(&self, at: usize) -> PathBuf {
        self.dir.path().join(&self.cluster.stores[at].name)
    }

    fn start_store(&mut self, at: usize) {
        self.stores[at] = Some(SimulatedProcess::start(
            self.store_dir(at),
            snapdex_store::run(snapdex_store::Config {
                cluster: self.cluster.clone(),
                name: self.cluster.stores[at].name.clone(),
                dir: self.store_dir(at),
                sql: self.sql[at].clone(),
                certificate: None,
                is_open_on_loopback: true,
                max_tables_bytes: self.budget_bytes,
                max_changes_bytes: self.budget_bytes,
                shutdown: Default::default(),
                session_memory_bytes: self.budget_bytes,
                listen: None,
            }),
        ));
    }

    async fn connect_to(&self, at: usize) -> Result<Session, tokio_postgres::Error> {
        let url = format!("postgres://anyone@{}", self.sql[at]);
        let (client, connection) = tokio_postgres::connect(&url, NoTls).await?;
        tokio::spawn(connection);
        Ok(Session(client))
    }

    async fn leader(&self) -> (usize, Session) {
        let mut at = 0;
        eventually("a leader", async || {
            at = (at + 1) % STORES;
            Some((at, self.connect_to(at).await.ok()?))
        })
        .await
    }

    async fn connect(&self) -> Session {
        self.leader().await.1
    }

    /// Waits until every store is caught up and voting.
    async fn whole(&self) {
        let network = Network::new(&self.cluster);
        let describe = snapdex_protocol::to_database::GetStoreReport;
        eventually("all stores voting", async || {
            let reports = network.call_all(&self.cluster.stores, &describe, TIMEOUT).await;
            let voters = reports.values().filter(|report| report.group.voting).count();
            (voters == STORES && reports.values().any(|report| report.group.all_in_sync))
                .then_some(())
        })
        .await;
    }

    /// Waits until every store waits for a loss to be accepted, and accepts it.
    async fn accept_loss(&self) {
        let network = Network::new(&self.cluster);
        let describe = snapdex_protocol::to_database::GetStoreReport;
        eventually("all stores waiting", async || {
            let reports = network.call_all(&self.cluster.stores, &describe, TIMEOUT).await;
            let waiting = reports.values().filter(|report| report.group.obstacle.is_some());
            (waiting.count() == STORES).then_some(())
        })
        .await;
        let accept = snapdex_protocol::maintenance::AcceptLoss;
        network.call_all(&self.cluster.stores, &accept, TIMEOUT).await;
    }

    /// Asks the leader as a node would. An error is its SQLSTATE.
    async fn ask<T>(
        &self,
        request: impl Request<Reply = Result<T, DatabaseError>>,
    ) -> Result<T, &str> {
        let network = Network::new(&self.cluster);
        let leader = self.leader().await.0;
        match network.call(self.cluster.stores[leader].id(), &request).await.unwrap() {
            Ok(reply) => Ok(reply),
            Err(DatabaseError::Failed(error)) => Err(error.kind.sqlstate()),
            Err(DatabaseError::NotLeading) => panic!("the leader changed"),
        }
    }
}

impl Session {
    /// The first value of the last row, or the SQLSTATE.
    async fn attempt(&self, sql: &str) -> Result<String, String> {
        let state =
            |error: tokio_postgres::Error| error.code().map_or("closed", |c| c.code()).to_owned();
        let messages = self.0.simple_query(sql).await.map_err(state)?;
        let value = messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        Ok(value.unwrap_or_default().into())
    }

    async fn run(&self, sql: &str) -> String {
        self.attempt(sql).await.unwrap_or_else(|state| panic!("{state} from {sql:.200}"))
    }

    async fn refusal(&self, sql: &str) -> String {
        self.attempt(sql).await.expect_err("it should have failed")
    }

    /// The `(id, n)` of every row in the index, having checked that the scan agrees.
    async fn search(&self) -> Vec<(i64, i64)> {
        let body = r#"'{"size": 10000, "sort": ["_id"]}'"#;
        let sql = format!("SELECT snapdex.search('t', {body}), snapdex.scan('t', {body})");
        let messages = self.0.simple_query(&sql).await.unwrap();
        let SimpleQueryMessage::Row(row) = &messages[1] else { panic!("no row") };
        let [found, scanned] = [0, 1].map(|column| {
            let response: serde_json::Value = row.get(column).unwrap().parse().unwrap();
            let pair = |hit: &serde_json::Value| {
                (
                    hit["_id"].as_str().unwrap().parse().unwrap(),
                    hit["_source"]["n"].as_i64().unwrap(),
                )
            };
            response["hits"]["hits"].as_array().unwrap().iter().map(pair).collect::<Vec<_>>()
        });
        assert_eq!(found, scanned);
        found
    }
}
