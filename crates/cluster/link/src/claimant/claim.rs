//! Getting the epoch.
//!
//! A voter whose disk is rolled back may forget a grant, and then asks the servers what they know. So
//! the order of the steps matters:
//!
//! 1. The claimant saves the map that has its terms. That names the servers which the grant would
//!    drop, so a voter that has only an uncommitted grant still asks them.
//! 2. It logs a nonce, and claims. The nonce becomes its floor.
//! 3. It saves the map that has the grant.
//! 4. It commits one more entry of the map's log. A voter that questioned it before step 3 has
//!    restarted since, and so has no part in that commit, which therefore survives its testimony.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use snapdex_protocol::record::{
    Adopt, AskTerms, ClaimEpoch, Epoch, Floor, RaiseFloors, ReportStranded, Standing, Terms,
    Testify,
};
use snapdex_protocol::{Member, Network};
use snapdex_schema::{ErrorKind, Result};
use tokio::time::{sleep, timeout};

use super::{Claimant, RETRY_PAUSE, Server, Tenure, until_known};
use crate::node_client::PROGRESS_TIMEOUT;

/// A server that has been refused asks again this often, or when the map changes.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// Before a server asks to be adopted, an ordinary claim gets this long.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// Adoption waits for every voter and then for the claim.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// A server that is not enrolled tells this many nodes where it runs.
const MAX_NODES_TOLD: usize = 32;

impl Claimant {
    /// The grant that this process has in memory, if that is the map's epoch as far as it knows, and
    /// its log has the floor that it knows.
    pub(super) async fn inherit(&self, server: &dyn Server) -> Option<Epoch> {
        self.0.checked.send_replace(None);
        let epoch = (*self.0.grant.lock())?;
        let map = self.0.discovery.map.get();
        let holder = map.record.holder_in(self.cluster().identity.id())?;
        let floor = holder.floor().filter(|_| map.record.epoch == epoch)?;
        if !holder.has(&self.0.process.member) || !until_known(|| server.contains(floor)).await {
            return None;
        }
        // A lone process has had the grant and the log ever since it claimed.
        self.0.checked.send_replace(self.peers().is_empty().then_some(epoch));
        Some(epoch)
    }

    /// Claims the next epoch, for as long as it takes.
    pub(super) async fn claim(&self, tenure: Tenure, server: &dyn Server) -> Epoch {
        *self.0.grant.lock() = None;
        let mut maps = self.0.discovery.map.subscribe();
        loop {
            maps.mark_unchanged();
            let outcome = tokio::select! {
                outcome = timeout(PROGRESS_TIMEOUT, self.try_to_claim(tenure, server)) => outcome,
                () = self.meets_only_strangers() => Ok(Err(Standing::NotEnrolled)),
            };
            match outcome.unwrap_or(Err(Standing::Claiming)) {
                Ok(epoch) => {
                    self.0.checked.send_replace(Some(epoch));
                    return epoch;
                }
                Err(Standing::Claiming) => {
                    self.stand(tenure, Standing::Claiming);
                    sleep(RETRY_PAUSE).await;
                }
                Err(refusal) => {
                    self.stand(tenure, refusal);
                    let waiting =
                        async { tokio::join!(self.report_stranded(server), maps.changed()) };
                    let _ = timeout(REFUSAL_PAUSE, waiting).await;
                }
            }
        }
    }

    async fn try_to_claim(&self, tenure: Tenure, server: &dyn Server) -> Result<Epoch, Standing> {
        let nodes = &self.0.nodes;
        let folder = until_known(|| server.folder()).await;
        let claimant = self.ask_terms(server, folder);
        let held = nodes.map.get().id();
        let (terms, map) = nodes.call_map_by_any_route(&claimant).await?;
        nodes.map.offer_confirmed(&map, held, &nodes.network);
        // An only voter that the others outnumber has no say in what this server lacks.
        if nodes.map.get().conflicts_with(&map) {
            return Err(Standing::Claiming);
        }
        if let Some(floor) = terms.floor
            && !until_known(|| server.contains(floor)).await
        {
            return Err(Standing::LacksFloor);
        }
        self.stand(tenure, Standing::Claiming);
        self.witness(&map).await;

        let has_lost_commits = match map.record.holder.as_ref().and_then(|holder| holder.floor()) {
            Some(floor) if terms.floor != Some(floor) => {
                !until_known(|| server.contains(floor)).await
            }
            _ => false,
        };
        let members = if terms.seats.is_empty() { self.members().await } else { Vec::new() };
        let floor = until_known(|| server.mark()).await;
        self.take_epoch(server, claimant, terms, members, floor, has_lost_commits).await
    }

    /// Ends the holder's epoch with a claim whose floor no log has. Until an operator accepts a loss,
    /// no server that shares this one's enrolment then gets the epoch. Returns whether it has done so.
    pub async fn depose_holder(&self) -> bool {
        let deposing = async {
            let server = &**self.0.server.get()?;
            let nodes = &self.0.nodes;
            let claimant = self.ask_terms(server, server.folder().await?);
            let (terms, map) = nodes.call_map_by_any_route(&claimant).await.ok()?;
            // The terms of an adoption are for the ordinary claim.
            let floor = terms.floor.filter(|_| terms.is_enrolled)?;
            if nodes.map.get().conflicts_with(&map) {
                return None;
            }
            self.witness(&map).await;
            let floor = Floor { nonce: getrandom::u64().ok()?, ..floor };
            self.take_epoch(server, claimant, terms, Vec::new(), floor, false).await.ok()
        };
        deposing.await.is_some()
    }

    /// Makes the claim, and takes the steps that follow the grant.
    async fn take_epoch(
        &self,
        server: &dyn Server,
        claimant: AskTerms,
        terms: Terms,
        members: Vec<Member>,
        floor: Floor,
        has_lost_commits: bool,
    ) -> Result<Epoch, Standing> {
        let nodes = &self.0.nodes;
        let above = server.last_incarnation().epoch().max(self.0.highest_in_shards.load(Relaxed));
        let nonce = getrandom::u64().map_err(|_| Standing::Claiming)?;
        let held = nodes.map.get().id();
        let claim = ClaimEpoch { claimant, terms, members, floor, has_lost_commits, above, nonce };
        let map = nodes.call_map_by_any_route(&claim).await;
        nodes.map.offer_confirmed(&map, held, &nodes.network);
        let epoch = map.record.epoch;
        if epoch.nonce != nonce {
            return Err(Standing::Claiming);
        }
        if has_lost_commits {
            tracing::error!(
                "this database takes over although its log ends before that of the last one to hold the \
                 epoch: ANY COMMITS THAT ONLY THAT ONE HAS ARE LOST"
            );
        }
        self.witness(&map).await;
        let current = nodes.call_map_by_any_route(&RaiseFloors { epoch, floors: Vec::new() }).await;
        if current == epoch { Ok(epoch) } else { Err(Standing::Claiming) }
    }

    /// This server's processes, each at the address that it takes for its own if it answers.
    async fn members(&self) -> Vec<Member> {
        let mut members = self.peers();
        let answers = self.0.discovery.network.call_all(&members, &Testify, PEER_TIMEOUT).await;
        for member in &mut members {
            if let Some(testimony) = answers.get(&member.id()) {
                member.clone_from(&testimony.process.member);
            }
        }
        members.push(self.0.process.member.clone());
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// Waits until some nodes answer with another cluster's id, and none with this process's.
    async fn meets_only_strangers(&self) {
        let network = &self.0.discovery.network;
        loop {
            sleep(4 * RETRY_PAUSE).await;
            let nodes = network.nodes();
            if nodes.iter().any(|node| network.is_foreign(node.id()))
                && !nodes.iter().any(|node| network.has_answered(node.id()))
            {
                return;
            }
        }
    }

    /// Tells the nodes where this server runs, so that their status can name the command.
    async fn report_stranded(&self, server: &dyn Server) {
        if server.is_apart() {
            return;
        }
        let cluster = self.cluster();
        let report = &ReportStranded(self.0.process.member.address.clone());
        let nodes = cluster.nodes.iter().take(MAX_NODES_TOLD);
        let tell =
            nodes.map(|it| Network::call_as_client(cluster, &it.address, Some(it.id()), report));
        join_all(tell).await;
    }

    /// Has the cluster follow this server, although its log may lack commits that the map has
    /// recorded. The map agrees only if it reaches this very process at the holder's address. The role
    /// must be [`Primary`](super::Role::Primary).
    pub async fn take_over(&self) -> Result<Epoch> {
        let mut standing = self.subscribe();
        let is_decided = |standing: &Standing| *standing != Standing::Claiming;
        let _ = timeout(CLAIM_TIMEOUT, standing.wait_for(is_decided)).await.is_ok();
        let is_refused = |it| matches!(it, Standing::NotEnrolled | Standing::LacksFloor);
        let unavailable = || ErrorKind::Unavailable.because(self.advice().unwrap_or_default());
        if !is_refused(self.standing()) {
            return self.standing().epoch().ok_or_else(unavailable);
        }
        let adopting = async {
            let epoch = self.ask_to_be_adopted().await?;
            let _ = standing
                .wait_for(|now| now.epoch().is_some_and(|it| it.number >= epoch.number))
                .await;
            self.standing().epoch().ok_or_else(unavailable)
        };
        timeout(ADOPTION_TIMEOUT, adopting).await.unwrap_or_else(|_| Err(unavailable()))
    }

    /// Asks as a client, and asks every node, since this server may know neither the cluster's id nor
    /// its map.
    async fn ask_to_be_adopted(&self) -> Result<Epoch> {
        let process = &self.0.process;
        let address = process.member.address.clone();
        let adopt = Adopt { address, accepts_loss: true, asked_by: Some(process.clone()) };
        let client = self.new_client();
        loop {
            let nodes = self.0.discovery.network.nodes();
            nodes.iter().for_each(|node| client.learn_unless_told(node));
            let mut calls: FuturesUnordered<_> =
                nodes.iter().map(|node| client.call(node.id(), &adopt)).collect();
            while let Some(reply) = calls.next().await {
                if let Ok(Ok(outcome)) = reply {
                    return outcome;
                }
            }
            sleep(4 * RETRY_PAUSE).await;
        }
    }
}
