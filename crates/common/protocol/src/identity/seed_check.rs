//! Keeps a node that has joined away from its stores, unless its seeds let it use them.
//!
//! The node asks its seeds and judges their answers (`node/map/seeds.rs`). The finding is kept here,
//! where the connections to the stores can wait for it.

use std::io;

use tokio::sync::watch;

use super::{ClusterId, ClusterIdentity};

#[derive(Debug)]
pub(super) struct SeedCheck {
    /// The addresses in `--join`. Every other member has none.
    seeds: Vec<String>,
    latest: watch::Sender<Option<Finding>>,
}

#[derive(Debug)]
struct Finding {
    /// The id that the node had when it asked.
    id: ClusterId,
    /// Why it must not use the stores with that id.
    objection: Option<String>,
    /// The id that the seeds have left for, if the node may follow them. Otherwise that of a database
    /// which has replaced its own at the stores' present addresses.
    destination: Option<ClusterId>,
}

impl SeedCheck {
    pub fn new(seeds: &[String]) -> SeedCheck {
        SeedCheck { seeds: seeds.to_vec(), latest: watch::Sender::new(None) }
    }

    /// Whether a call from the database `caller` may take this member, which has the id `own`.
    ///
    /// A node that has joined was not given its stores' addresses, and cannot be told to stop using
    /// those that they have left. So if it `has_stale_addresses`, its seeds must lead the way, or the
    /// caller must have been found at the present ones.
    pub fn admits_call(
        &self,
        own: Option<ClusterId>,
        caller: Option<ClusterId>,
        has_stale_addresses: bool,
    ) -> bool {
        let leads_there = |it: &Finding| Some(it.id) == own && it.destination == caller;
        self.seeds.is_empty()
            || own.is_none()
            || !has_stale_addresses
            || self.latest.borrow().as_ref().is_some_and(leads_there)
    }
}

impl ClusterIdentity {
    /// The addresses through which this node has joined, if it has.
    pub fn seeds(&self) -> &[String] {
        self.0.as_ref().map_or(&[], |member| &member.seed_check.seeds)
    }

    /// Records whether the seeds let this node use the stores that have the id `id`, and which other
    /// database may take it.
    pub fn note_seed_check(
        &self,
        id: ClusterId,
        objection: Option<String>,
        destination: Option<ClusterId>,
    ) {
        let Some(member) = &self.0 else { return };
        member.seed_check.latest.send_replace(Some(Finding { id, objection, destination }));
    }

    /// What to tell an operator, while this node uses no store because of its seeds.
    pub fn seed_objection(&self) -> Option<String> {
        let latest = self.0.as_ref()?.seed_check.latest.borrow();
        latest.as_ref().filter(|finding| Some(finding.id) == self.id())?.objection.clone()
    }

    /// Waits until the seeds have been asked, and fails if the stores with the id `id` must not be used.
    pub async fn check_seeds(&self, id: Option<ClusterId>) -> io::Result<()> {
        if self.seeds().is_empty() {
            return Ok(());
        }
        tokio::select! {
            objection = self.wait_for_finding(id, |_| true) => {
                objection.map_or(Ok(()), |objection| Err(io::Error::other(objection)))
            }
            () = self.clone().changed_from(id) => {
                Err(io::Error::other("this member has taken another cluster id"))
            }
        }
    }

    /// Waits until the connections to the stores with the id `id` must end.
    pub(crate) async fn seeds_object(&self, id: Option<ClusterId>) -> io::Error {
        let objection = self.wait_for_finding(id, |finding| finding.objection.is_some()).await;
        io::Error::other(objection.unwrap_or_default())
    }

    async fn wait_for_finding(
        &self,
        id: Option<ClusterId>,
        is_wanted: impl Fn(&Finding) -> bool,
    ) -> Option<String> {
        let Some(member) = &self.0 else { return std::future::pending().await };
        let mut findings = member.seed_check.latest.subscribe();
        let is_awaited = |it: &Finding| Some(it.id) == id && is_wanted(it);
        let latest = findings.wait_for(|latest| latest.as_ref().is_some_and(is_awaited)).await;
        latest.ok()?.as_ref()?.objection.clone()
    }
}
