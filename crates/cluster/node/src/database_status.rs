//! The part of the status that says which database the cluster follows, and which command is due if it
//! follows none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{EnrolledServer, Seat, Standing, Testify, testimony_at};
use snapdex_protocol::status::{ClusterProblem, DatabaseStatus, Health, NodeReport, ProblemKind};
use snapdex_protocol::{Member, Network};
use tokio::time::{Instant, timeout};

use crate::map::forwarding::testimonies_through;

const TIMEOUT: Duration = Duration::from_secs(1);
/// A standby that has not answered in this time is asked through the voters.
const DIRECT_TIMEOUT: Duration = Duration::from_millis(200);
/// A server that is not enrolled reports every second, so one that has not for this long has stopped.
const STRANDED_FOR: Duration = Duration::from_secs(4);
const MAX_STRANDED: usize = 16;

/// The addresses of the servers that have lately said that they are not enrolled. Clones share them.
#[derive(Clone, Default)]
pub struct StrandedServers(Arc<Mutex<BTreeMap<String, Instant>>>);

impl StrandedServers {
    pub fn note(&self, address: String) {
        let mut servers = self.0.lock();
        servers.retain(|_, at| at.elapsed() < STRANDED_FOR);
        if servers.len() < MAX_STRANDED || servers.contains_key(&address) {
            servers.insert(address, Instant::now());
        }
    }

    fn addresses(&self) -> Vec<String> {
        let servers = self.0.lock();
        let recent = servers.iter().filter(|(_, at)| at.elapsed() < STRANDED_FOR);
        recent.map(|(address, _)| address.clone()).collect()
    }
}

pub fn describe(map: &ClusterMap) -> DatabaseStatus {
    let addresses = |server: &EnrolledServer| {
        server.seats.iter().map(|seat| seat.member.address.clone()).collect::<Vec<_>>()
    };
    let enrolled = map.record.standbys.iter().filter(|standby| standby.floor().is_some());
    DatabaseStatus {
        epoch: map.record.epoch.number,
        holder: map.record.holder.iter().flat_map(addresses).collect(),
        has_lost_commits: map.record.has_lost_commits,
        standbys: enrolled.clone().filter(|it| it.may_claim()).flat_map(addresses).collect(),
        absent_standbys: enrolled.filter(|it| !it.may_claim()).flat_map(addresses).collect(),
    }
}

/// What keeps the database from serving under the map's epoch, if anything does.
pub async fn epoch_problem(
    network: &Network,
    map: &ClusterMap,
    stranded: &StrandedServers,
) -> Option<ClusterProblem> {
    let stores = network.stores();
    let testimonies = network.call_all(&stores, &Testify, TIMEOUT).await;
    let standing = |store: &Member| testimonies.get(&store.id()).map(|it| it.standing);
    if stores.iter().any(|store| standing(store) == Some(Standing::Holds(map.record.epoch))) {
        return None;
    }
    let claimant = stores.iter().find(|it| standing(it).is_some_and(|it| it != Standing::Idle));
    let message = match claimant {
        Some(store) => {
            let address = &testimonies[&store.id()].process.member.address;
            // Either it or this node has yet to hear of the latest grant.
            let advice = standing(store)?.advice(address).or(Standing::Claiming.advice(address))?;
            format!("No database holds the epoch: {advice}.")
        }
        // The stores' own report says why they have no leader.
        None if 2 * testimonies.len() > stores.len() => return None,
        None => match (stranded.addresses().pop(), describe(map).standbys) {
            (Some(address), _) => format!(
                "The database that the cluster follows does not answer, and one that is not enrolled \
                 runs at {address}. It may be a copy, so the nodes do not follow it. If they should, \
                 run `snapdex adopt {address}`."
            ),
            (None, standbys) if standbys.is_empty() => return None,
            (None, standbys) => format!(
                "The database that the cluster follows does not answer. Start it, or promote an \
                 enrolled standby: {}.",
                standbys.join(", ")
            ),
        },
    };
    let members = claimant.map_or(&stores[..], std::slice::from_ref).iter();
    Some(problem(members.map(|store| store.name.clone()).collect(), Health::Red, message))
}

/// Names an enrolled standby that has been promoted, and waits for the epoch. The holder may be serving
/// meanwhile, so nothing else shows that its commits are about to be lost.
pub async fn waiting_claim(
    network: &Network,
    map: &ClusterMap,
    stranded: &StrandedServers,
) -> Option<ClusterProblem> {
    let enrolled = map.record.standbys.iter().filter(|standby| standby.is_witness());
    let seats = enrolled.flat_map(|standby| &standby.seats);
    let standings = join_all(seats.clone().map(|seat| standing_at(network, map, seat))).await;
    // One that no node can call tells them itself that it has been refused.
    let refused = stranded.addresses();
    let standings =
        standings.into_iter().zip(seats).filter_map(|(standing, Seat { member, .. })| {
            standing.or(refused
                .contains(&member.address)
                .then(|| (member.clone(), Standing::Unreached)))
        });
    let is_waiting = |it: &(_, Standing)| matches!(it.1, Standing::Claiming | Standing::Unreached);
    let (member, standing) = standings.into_iter().find(is_waiting)?;
    let message = format!(
        "A standby has been promoted, and the cluster does not follow it yet: {}.",
        standing.advice(&member.address)?
    );
    Some(problem(vec![member.name], Health::Red, message))
}

async fn standing_at(
    network: &Network,
    map: &ClusterMap,
    seat: &Seat,
) -> Option<(Member, Standing)> {
    let direct = testimony_at(network.cluster(), &seat.member.address);
    let testimony = match timeout(DIRECT_TIMEOUT, direct).await {
        Ok(Ok(testimony)) => testimony,
        Ok(Err(_)) | Err(_) => {
            let mut indirect = testimonies_through(network, &map.map_voters, seat);
            timeout(TIMEOUT - DIRECT_TIMEOUT, indirect.next()).await.ok()??
        }
    };
    Some((testimony.process.member, testimony.standing)).filter(|(it, _)| *it == seat.member)
}

/// Says which servers the map waits for, if it has no leader.
pub fn witness_problem<'a>(
    reports: impl Iterator<Item = &'a NodeReport> + Clone,
) -> Option<ClusterProblem> {
    let is_led = reports.clone().flat_map(|report| &report.map).any(|group| group.leading);
    let awaited = reports.map(|report| &report.awaited_witnesses).find(|it| !it.is_empty())?;
    let message = format!(
        "The cluster's map waits for the database at {}, which may know of a later epoch than the \
         nodes that are up. Start it. If it is gone for good, or if the nodes' folders are certainly \
         the latest, run `snapdex vouch`.",
        awaited.join(", ")
    );
    (!is_led).then(|| problem(Vec::new(), Health::Red, message))
}

pub fn problem(members: Vec<String>, health: Health, message: String) -> ClusterProblem {
    ClusterProblem { kind: ProblemKind::Epoch, members, health, message }
}
