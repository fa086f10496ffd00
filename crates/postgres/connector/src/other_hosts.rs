//! Watching the connection string's other hosts for a promotion.
//!
//! A promoted server takes no indexed write until a connector [accepts](crate::timeline) it. So the
//! connector turns to such a host at once, even if the old primary lives on.
//!
//! A silent host stops no search, with one exception. A promoted server can commit a transaction that
//! was prepared before, and no trigger can refuse that. So a search without a token that finds prepared
//! transactions goes on only once they have ended, or every host has said that it is no successor.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use snapdex_schema::{Error, ErrorKind};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::login::{Login, SERVER_TIMEOUT, Server, Session};
use crate::probe::Probe;

/// How long a host is given to answer somebody who is waiting.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// A rival that is overlooked would be deposed, so it is given longer.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(4);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// It uses nothing in our schema, which the server may lack.
const IDENTIFY: &str = "
    SELECT system_identifier, pg_postmaster_start_time(), CASE WHEN NOT pg_is_in_recovery()
        THEN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer END
    FROM pg_control_system()";

/// The host at this address is a primary on a later timeline than the server that was being followed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the server {0} has been promoted, so the connector turns to it")]
pub struct Promoted(pub String);

/// The hosts other than the primary. They are watched until this is dropped.
pub struct OtherHosts {
    primary: Identity,
    hosts: Vec<Host>,
    promoted: watch::Sender<Option<Promoted>>,
    /// Whether a primary is known to stop before its standby is promoted.
    is_old_primary_fenced: bool,
    /// The prepared transactions for which a search was last refused.
    in_doubt: Mutex<Vec<String>>,
}

struct Host {
    address: String,
    connection: watch::Receiver<Connection>,
    _watcher: AbortOnDropHandle<()>,
}

enum Connection {
    FirstAttempt,
    Open(Arc<Session>),
    Failed,
}

#[derive(Clone, Copy, PartialEq)]
struct Identity {
    system: i64,
    /// Tells another name of the same server from another server.
    started: SystemTime,
    /// A standby has none.
    timeline: Option<i32>,
}

impl Identity {
    async fn read(session: &Session) -> Result<Identity> {
        let row = session.query_typed_one(IDENTIFY, &[]).await?;
        Ok(Identity { system: row.get(0), started: row.get(1), timeline: row.get(2) })
    }

    fn succeeds(self, primary: Identity) -> bool {
        self.system == primary.system && self.timeline > primary.timeline
    }

    /// Two standbys of one primary can be promoted to timelines with the same number.
    fn rivals(self, primary: Identity) -> bool {
        self != primary && self.system == primary.system && self.timeline >= primary.timeline
    }
}

impl OtherHosts {
    /// `session` is on the `primary`.
    pub async fn watch(
        login: &Login,
        primary: &Server,
        session: &Session,
        is_old_primary_fenced: bool,
    ) -> Result<OtherHosts> {
        let identity = Identity::read(session).await?;
        let promoted = watch::Sender::new(None);
        let others = login.servers().iter().filter(|it| it.address() != primary.address());
        let hosts = others.map(|server| {
            let (sender, connection) = watch::channel(Connection::FirstAttempt);
            let watcher = watch_host(server.clone(), identity, sender, promoted.clone());
            let _watcher = AbortOnDropHandle::new(tokio::spawn(watcher));
            Host { address: server.address(), connection, _watcher }
        });
        Ok(OtherHosts {
            primary: identity,
            hosts: hosts.collect(),
            promoted,
            is_old_primary_fenced,
            in_doubt: Mutex::default(),
        })
    }

    /// Waits until a host is seen to have been promoted.
    pub async fn promotion(&self) -> Promoted {
        let mut promoted = self.promoted.subscribe();
        let seen = promoted.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        seen.expect("`self` has a sender")
    }

    /// Fails if a host says now that it has been promoted.
    pub async fn expect_no_successor(&self) -> Result<(), Promoted> {
        let mut answers = self.hosts.iter().zip(self.ask_all(ANSWER_TIMEOUT).await);
        let successor = answers.find(|(_, it)| it.is_some_and(|it| it.succeeds(self.primary)));
        successor.map_or(Ok(()), |(host, _)| Err(Promoted(host.address.clone())))
    }

    /// Whether a host says now that it is a primary, and has been promoted no earlier than ours.
    pub async fn has_rival(&self) -> bool {
        self.ask_all(RIVAL_TIMEOUT).await.into_iter().flatten().any(|it| it.rivals(self.primary))
    }

    /// Why searches without a token are refused, if they are.
    pub fn outage(&self, latest: &Probe) -> Option<String> {
        let is_silent = |host: &Host| !matches!(*host.connection.borrow(), Connection::Open(_));
        let in_doubt = self.in_doubt.lock();
        let transaction = in_doubt.iter().find(|it| latest.prepared.contains(it))?;
        let silent = self.hosts.iter().find(|host| is_silent(host))?;
        Some(refusal(transaction, &silent.address))
    }

    /// Whether another host could take over while the primary still answers.
    pub fn may_take_over_unnoticed(&self) -> bool {
        !self.hosts.is_empty() && !self.is_old_primary_fenced
    }

    /// Refuses a search because `host` may have committed these prepared transactions.
    pub fn refuse(&self, in_doubt: Vec<String>, host: &str) -> Error {
        let reason = refusal(&in_doubt[0], host);
        *self.in_doubt.lock() = in_doubt;
        ErrorKind::Unavailable.because(reason)
    }

    async fn ask_all(&self, patience: Duration) -> Vec<Option<Identity>> {
        let ask = async |host: &Host| timeout(patience, host.ask()).await.ok().flatten();
        join_all(self.hosts.iter().map(ask)).await
    }

    /// A host that does not say now that it is no successor.
    pub async fn possible_successor(&self) -> Option<&str> {
        let mut answers = self.hosts.iter().zip(self.ask_all(ANSWER_TIMEOUT).await);
        let (host, _) = answers.find(|(_, it)| it.is_none_or(|it| it.succeeds(self.primary)))?;
        Some(&host.address)
    }
}

impl Host {
    async fn ask(&self) -> Option<Identity> {
        let mut connection = self.connection.clone();
        let is_settled = |it: &Connection| !matches!(it, Connection::FirstAttempt);
        let session = match &*connection.wait_for(is_settled).await.ok()? {
            Connection::Open(session) => session.clone(),
            Connection::FirstAttempt | Connection::Failed => return None,
        };
        Identity::read(&session).await.ok()
    }
}

/// Keeps a session on a host, and reports its promotion. It never returns.
async fn watch_host(
    server: Server,
    primary: Identity,
    connection: watch::Sender<Connection>,
    promoted: watch::Sender<Option<Promoted>>,
) {
    loop {
        if let Ok(session) = server.connect().await.map(Arc::new) {
            connection.send_replace(Connection::Open(session.clone()));
            while let Ok(Ok(identity)) = timeout(SERVER_TIMEOUT, Identity::read(&session)).await {
                if identity.succeeds(primary) {
                    promoted.send_replace(Some(Promoted(server.address())));
                }
                sleep(WATCH_INTERVAL).await;
            }
        }
        connection.send_replace(Connection::Failed);
        sleep(WATCH_INTERVAL).await;
    }
}

fn refusal(transaction: &str, host: &str) -> String {
    format!(
        "searches need a token from snapdex.snapshot(), because the host {host} may have been \
         promoted, and have committed the prepared transaction {transaction}. End that \
         transaction, or bring the host back"
    )
}
