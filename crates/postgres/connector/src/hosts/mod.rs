//! Which of the connection string's hosts is the primary.
//!
//! A promoted server takes no indexed write until a connector [accepts](crate::timeline) it. So every
//! host is watched for as long as the process lasts, each at its own pace. Whatever the connector is doing
//! on one primary is given up as soon as a later one is seen, even if the former lives on.

mod identity;
mod other_hosts;
mod watcher;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use snapdex_protocol::essential;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

pub use self::identity::Identity;
pub use self::other_hosts::OtherHosts;
use crate::login::{Login, Server, Session};

/// The hosts. They are watched until this is dropped.
pub struct Hosts {
    servers: Vec<Server>,
    /// One for each of the `servers`.
    sightings: watch::Sender<Vec<Sighting>>,
    /// The hosts that have left a question unanswered, and have not been heard from since.
    overdue: Arc<Mutex<BTreeSet<usize>>>,
    began: Instant,
    _watchers: JoinSet<()>,
}

/// What is known of one host.
#[derive(Clone)]
pub enum Sighting {
    FirstAttempt,
    Answered(Identity, Arc<Session>),
    Failed(String),
}

/// A host that has said that it is a primary.
#[derive(Clone)]
pub struct Primary {
    /// Its place among the hosts.
    pub place: usize,
    pub server: Server,
    pub identity: Identity,
}

/// The host at this address is a primary on a later timeline than the server that was being followed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the server {0} has been promoted, so the connector turns to it")]
pub struct Promoted(pub String);

impl Hosts {
    pub fn watch(login: &Login) -> Hosts {
        let servers = login.servers().to_vec();
        let sightings = watch::Sender::new(vec![Sighting::FirstAttempt; servers.len()]);
        let overdue = Arc::new(Mutex::new(BTreeSet::new()));
        let watchers = servers.iter().enumerate().map(|(place, server)| {
            let sightings = sightings.clone();
            let overdue = overdue.clone();
            let publish = move |sighting| {
                overdue.lock().remove(&place);
                sightings.send_modify(|all| all[place] = sighting);
            };
            essential(watcher::watch(server.clone(), publish))
        });
        let _watchers = watchers.collect();
        Hosts { servers, sightings, overdue, began: Instant::now(), _watchers }
    }

    /// Each host, with what is known of it.
    pub fn sightings(&self) -> Vec<(&Server, Sighting)> {
        self.servers.iter().zip(self.sightings.borrow().iter().cloned()).collect()
    }

    /// Waits until each host has answered or failed.
    pub async fn first_attempts(&self) {
        self.wait_for(|all| all.iter().all(Sighting::is_settled).then_some(())).await;
    }

    /// A primary that no other succeeds. Of several, it is the first from the place `from` on.
    /// Once every host has been tried, it waits for one only for `patience`.
    pub async fn primary(&self, from: usize, patience: Duration) -> Result<Primary> {
        let choose = |all: &[Sighting]| {
            let is_succeeded = |it| successor_in(all, it).is_some();
            (from..from + all.len()).map(|it| it % all.len()).find_map(|place| {
                let identity = all[place].identity()?;
                let primary = || Primary { place, server: self.servers[place].clone(), identity };
                (identity.is_primary() && !is_succeeded(identity)).then(primary)
            })
        };
        let giving_up = async {
            self.first_attempts().await;
            tokio::time::sleep(patience).await;
        };
        tokio::select! {
            biased;
            primary = self.wait_for(choose) => Ok(primary),
            () = giving_up => {
                let reasons = self.sightings().into_iter().map(|(server, sighting)| match sighting {
                    Sighting::Failed(error) => format!("{}: {error}", server.address()),
                    _ => format!("{}: it is a standby", server.address()),
                });
                Err(anyhow!("cannot reach the database's primary: {}", Vec::from_iter(reasons).join("; ")))
            }
        }
    }

    /// Waits until a host is seen to succeed this primary.
    pub async fn promotion(&self, primary: &Primary) -> Promoted {
        let place = self.wait_for(|all| successor_in(all, primary.identity)).await;
        Promoted(self.servers[place].address())
    }

    /// The address of a host whose last answer fits.
    pub fn find(&self, fits: impl Fn(Identity) -> bool) -> Option<String> {
        let place = self.sightings.borrow().iter().position(|it| it.identity().is_some_and(&fits));
        Some(self.servers[place?].address())
    }

    /// What a host says now, if it answers in time.
    async fn ask(&self, place: usize, patience: Duration) -> Option<Identity> {
        let settled = self.wait_for(|all| all[place].is_settled().then(|| all[place].clone()));
        match timeout_at(self.began + patience, settled).await.ok()? {
            // A primary's session can never say anything else, and an old primary is often silent.
            Sighting::Answered(identity, _) if identity.is_primary() => Some(identity),
            Sighting::Answered(identity, session) => {
                timeout(patience, identity.renew(&session)).await.ok()?.ok()
            }
            Sighting::FirstAttempt | Sighting::Failed(_) => None,
        }
    }

    /// The same, but a host that has gone silent keeps callers waiting only once.
    async fn ask_unless_overdue(&self, place: usize, patience: Duration) -> Option<Identity> {
        if self.overdue.lock().contains(&place) {
            return None;
        }
        let answer = self.ask(place, patience).await;
        if answer.is_none() {
            self.overdue.lock().insert(place);
        }
        answer
    }

    async fn wait_for<T>(&self, find: impl Fn(&[Sighting]) -> Option<T>) -> T {
        let mut sightings = self.sightings.subscribe();
        loop {
            if let Some(found) = find(&sightings.borrow_and_update()) {
                return found;
            }
            sightings.changed().await.expect("`self` has a sender");
        }
    }
}

impl Sighting {
    fn failed(error: &anyhow::Error) -> Sighting {
        Sighting::Failed(format!("{error:#}"))
    }

    fn is_settled(&self) -> bool {
        !matches!(self, Sighting::FirstAttempt)
    }

    fn identity(&self) -> Option<Identity> {
        if let Sighting::Answered(identity, _) = self { Some(*identity) } else { None }
    }
}

fn successor_in(all: &[Sighting], primary: Identity) -> Option<usize> {
    all.iter().position(|it| it.identity().is_some_and(|it| it.succeeds(primary)))
}
