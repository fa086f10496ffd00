//! Keeps a node away from the stores while one of them runs twice, at two addresses.
//!
//! Stores that move one at a time keep the cluster's id, and so do the backups and folders that they
//! leave behind. If those are started, there are two databases, and a node cannot tell which is the
//! live one. Each needs a majority of the stores, so some store then has a *twin*. A node that knows
//! several addresses for a store looks for twins before it uses a new connection to any store, and
//! regularly afterwards.
//!
//! No finding is saved, and no store is stopped. The node goes on once either twin is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::keepalive::SILENCE_TIMEOUT;
use crate::identity::Role;
use crate::{Cluster, Member, MemberId, Network, requests};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How many addresses are kept for a store, besides the configured one.
const MAX_OTHER_ADDRESSES: usize = 8;

/// Asks whichever member is at an address for its id, and for the address that it takes for its own.
/// Two answers that agree come from one process, which is also reached through a tunnel.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identify;

requests! {
    Identify = 50 => Option<(MemberId, String)>;
}

/// Where a node's stores may run, and whether one of them runs twice.
pub(crate) struct Twins {
    cluster: Arc<Cluster>,
    /// By the store's name, oldest first.
    other_addresses: Mutex<BTreeMap<String, Vec<String>>>,
    /// What to tell an operator, while there are twins.
    problem: watch::Sender<Option<String>>,
}

impl Twins {
    pub(super) fn new(cluster: Arc<Cluster>) -> Twins {
        Twins { cluster, other_addresses: Mutex::default(), problem: watch::Sender::new(None) }
    }

    /// Notes an address of `member`, if that is a store.
    pub fn note(&self, member: &Member) {
        if self.concerns(&member.name) && !self.cluster.stores.contains(member) {
            let mut stores = self.other_addresses.lock();
            remember(stores.entry(member.name.clone()).or_default(), &member.address);
        }
    }

    pub fn problem(&self) -> Option<String> {
        self.problem.borrow().clone()
    }

    /// Fails if a new connection to the member `name` must not be used.
    pub(super) async fn check(&self, name: &str) -> io::Result<()> {
        if !self.concerns(name) {
            return Ok(());
        }
        if self.problem().is_none()
            && let Some(problem) = self.find().await
        {
            self.report(problem);
        }
        self.problem().map_or(Ok(()), |problem| Err(io::Error::other(problem)))
    }

    /// Waits until a connection to the member `name` must end.
    pub(super) async fn found(&self, name: &str) -> io::Error {
        let mut problem = self.problem.subscribe();
        let _ = problem.wait_for(|problem| problem.is_some() && self.concerns(name)).await;
        io::Error::other("a store runs at two addresses")
    }

    /// Notices twins that appear or go. For a node it never returns.
    pub async fn keep_looking(&self) {
        while self.is_node() {
            sleep(CHECK_INTERVAL).await;
            let was_found = self.problem().is_some();
            match self.find().await {
                Some(problem) => self.report(problem),
                // A finding that was made meanwhile is newer than this one.
                None if !was_found => {}
                None => {
                    tracing::info!("no store runs at two addresses any longer");
                    self.problem.send_replace(None);
                }
            }
        }
    }

    fn is_node(&self) -> bool {
        self.cluster.identity.affiliation().role == Role::Node
    }

    fn concerns(&self, name: &str) -> bool {
        self.is_node() && self.cluster.stores.iter().any(|store| store.name == name)
    }

    fn report(&self, problem: String) {
        if self.problem.send_replace(Some(problem.clone())).is_none() {
            tracing::error!("{problem}");
        }
    }

    async fn find(&self) -> Option<String> {
        let stores = self.cluster.stores.iter().map(|store| self.find_twins_of(store));
        let found: Vec<_> = join_all(stores).await.into_iter().flatten().collect();
        (!found.is_empty()).then(|| {
            format!(
                "{}. One may be a backup or an old folder, so this node uses no store. Stop those \
                 that are out of date.",
                found.join("; ")
            )
        })
    }

    async fn find_twins_of(&self, store: &Member) -> Option<String> {
        let others = self.other_addresses.lock().get(&store.name)?.clone();
        let calls = others.iter().chain([&store.address]).map(|address| async move {
            let call = Network::call_at(&self.cluster, address, &Identify);
            let (id, own_address) = timeout(SILENCE_TIMEOUT, call).await.ok()?.ok()??;
            (id == store.id()).then_some(own_address)
        });
        let running: BTreeSet<_> = join_all(calls).await.into_iter().flatten().collect();
        let running = Vec::from_iter(running);
        (running.len() > 1)
            .then(|| format!("{} runs both at {}", store.name, running.join(" and at ")))
    }
}

/// Adds `address` to the latest few, and says whether it is new.
pub(crate) fn remember(addresses: &mut Vec<String>, address: &str) -> bool {
    let is_new = addresses.iter().all(|known| known != address);
    if is_new {
        if addresses.len() >= MAX_OTHER_ADDRESSES {
            addresses.remove(0);
        }
        addresses.push(address.into());
    }
    is_new
}
