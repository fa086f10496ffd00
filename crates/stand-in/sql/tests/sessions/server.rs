//! A server whose host writes down all that it is told, and does as the test says.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_rows::{Database, Error, Result, Savepoint, Snapshot, SqlState, Transaction};
use snapdex_sql::{
    Host, Leadership, NoticeSender, SharedServerResources, SnapdexFunctionCall, SnapshotPurpose,
    TransactionHooks, serve,
};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// How long a test waits for something that must happen.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Server {
    pub address: SocketAddr,
    pub database: Database,
    pub is_leader: watch::Sender<bool>,
    /// While this is set, a commit fails with it.
    pub commit_failure: Arc<Mutex<Option<SqlState>>>,
    /// While this is false, commits and calls wait.
    pub is_flowing: watch::Sender<bool>,
    /// How many more commits may go ahead. Any others wait.
    pub commits_allowed: watch::Sender<usize>,
    events: Arc<Mutex<Vec<String>>>,
}

struct RecordingHooks(Server);

/// A client, and the task that holds its socket.
pub struct Session(pub Client, pub JoinHandle<()>);

impl Server {
    /// Starts with a table `t` of the keys 1 and 2.
    pub async fn start() -> Server {
        Server::start_with(SharedServerResources::default()).await
    }

    pub async fn start_with(resources: SharedServerResources) -> Server {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server = Server {
            address: listener.local_addr().unwrap(),
            database: Database::new(),
            is_leader: watch::Sender::new(true),
            commit_failure: Arc::default(),
            is_flowing: watch::Sender::new(true),
            commits_allowed: watch::Sender::new(usize::MAX),
            events: Arc::default(),
        };
        tokio::spawn(serve(listener, Arc::new(server.clone()), resources));
        let set_up =
            "CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t VALUES (1), (2)";
        server.session().await.run(set_up).await;
        server.take_events();
        server
    }

    pub fn config(&self) -> String {
        format!("host=127.0.0.1 port={} user=anyone", self.address.port())
    }

    pub async fn session(&self) -> Session {
        let (client, connection) = tokio_postgres::connect(&self.config(), NoTls).await.unwrap();
        Session(client, tokio::spawn(async { drop(connection.await) }))
    }

    pub fn take_events(&self) -> Vec<String> {
        std::mem::take(&mut self.events.lock())
    }

    pub async fn wait_for_event(&self, event: &str) {
        until(|| self.events.lock().iter().any(|it| it.starts_with(event))).await;
    }

    fn note(&self, event: impl Into<String>) {
        self.events.lock().push(event.into());
    }

    async fn flow(&self) {
        let _ = self.is_flowing.subscribe().wait_for(|is_flowing| *is_flowing).await;
    }
}

impl Session {
    /// The values of all rows, or else the SQLSTATE, or `closed`.
    pub async fn run(&self, sql: &str) -> String {
        let values = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => {
                (0..row.len()).map(|at| row.get(at).unwrap_or("NULL").to_owned()).collect()
            }
            _ => Vec::new(),
        };
        match self.0.simple_query(sql).await {
            Ok(messages) => messages.iter().flat_map(values).collect::<Vec<_>>().join(" "),
            Err(error) => error.code().map_or("closed", |code| code.code()).into(),
        }
    }
}

pub async fn until(condition: impl Fn() -> bool) {
    let polling = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, polling).await.expect("it never happened");
}

#[async_trait]
impl Host for Server {
    async fn admit(&self) -> Result<Arc<dyn Leadership>> {
        match *self.is_leader.borrow() {
            true => Ok(Arc::new(self.clone())),
            false => Err(SqlState::CANNOT_CONNECT_NOW.because("not the leader")),
        }
    }
}

#[async_trait]
impl Leadership for Server {
    fn database(&self) -> &Database {
        &self.database
    }

    async fn ended(&self) -> Error {
        let _ = self.is_leader.subscribe().wait_for(|is_leader| !is_leader).await;
        SqlState("57P01").because("no longer the leader")
    }

    fn hooks(&self) -> Box<dyn TransactionHooks> {
        Box::new(RecordingHooks(self.clone()))
    }
}

#[async_trait]
impl TransactionHooks for RecordingHooks {
    async fn confirm(&mut self, purpose: SnapshotPurpose) -> Result<()> {
        self.0.note(format!("confirm {purpose:?}"));
        Ok(())
    }

    async fn advance(&mut self, transaction: &Transaction) -> Result<()> {
        let tables = transaction.written_tables();
        let changes: usize = tables.map(|table| transaction.change_count(table.id())).sum();
        self.0.note(format!("advance to {changes}"));
        Ok(())
    }

    fn rolled_back(&mut self, _: &Transaction, savepoint: Savepoint) {
        self.0.note(format!("roll back from {}", savepoint.first_command().0));
    }

    async fn import(&mut self, token: &str) -> Result<Snapshot> {
        let position = snapdex_rows::Position(token.parse().unwrap());
        Ok(self.0.database.snapshot_at(position, "import"))
    }

    /// Every function returns its statement's position and command.
    async fn call(
        &mut self,
        at: &mut Transaction,
        call: SnapdexFunctionCall<'_>,
        to: &NoticeSender,
    ) -> Result<String> {
        self.0.note(format!("{call:?}"));
        to.send("working");
        self.0.flow().await;
        Ok(format!("[{},{}]", at.snapshot().position().0, at.command().0))
    }

    async fn commit(self: Box<Self>, transaction: Transaction) -> Result<()> {
        self.0.note("commit");
        self.0.flow().await;
        let _ = self.0.commits_allowed.subscribe().wait_for(|allowed| *allowed > 0).await;
        self.0.commits_allowed.send_modify(|allowed| *allowed -= 1);
        match *self.0.commit_failure.lock() {
            Some(state) => Err(state.because("the commit failed")),
            None if transaction.has_changes() => transaction.commit().map(drop),
            None => Ok(()),
        }
    }
}

impl Drop for RecordingHooks {
    fn drop(&mut self) {
        self.0.note("end");
    }
}
