//! The enrolled servers as the map's witnesses.
//!
//! A voter whose disk was rolled back may have forgotten a failover, of which the deposed primary knows
//! nothing either. So a voter that cannot hear from all its peers asks every enrolled server, and every
//! server that those name. So does an only voter, and a node that founds or refounds the map. A server
//! that is silent might hold a later epoch, so it is waited for until an operator vouches. That
//! covers only the processes that were told, and only until the map has a leader again.
//!
//! No witness need know of an adoption, and an only voter has no peer that does. So the addresses in
//! `--stores` are waited for too, if this folder has not yet had a confirmed map with them. And a server
//! that announces itself as the holder is asked, although nothing can make a voter wait for it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use snapdex_protocol::discovery::GetMapCopy;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::record::{DatabaseRecord, HolderAnnouncement, Seat, Testimony, testimony_at};
use snapdex_protocol::{CachedMap, Member, Network, state_file};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};

/// It has the stores that this node was configured with when its map was last confirmed.
const TOLD_FILE: &str = "told-stores";
/// The witnesses are asked again at least this often, for as long as they are needed.
const AWAITED_FOR: Duration = Duration::from_secs(3);

/// A holder that is within reach announces itself several times in this long.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Questions the witnesses. Clones share an operator's declaration, and what is being waited for.
#[derive(Clone)]
pub struct Witnesses {
    network: Network,
    is_vouched: watch::Sender<bool>,
    told_path: PathBuf,
    are_told_stores_new: Arc<AtomicBool>,
    awaited: Arc<Mutex<Option<Awaited>>>,
    started: Instant,
    announced: Arc<Mutex<Vec<Announced>>>,
}

/// When the witnesses were last asked, and the addresses that were silent.
type Awaited = (Instant, Vec<String>);

/// When a server last said that it was the holder, and its seats.
type Announced = (Instant, Vec<Seat>);

/// What the witnesses said in one round.
pub struct Hearing {
    servers: Vec<HeardServer>,
    is_vouched: bool,
}

struct HeardServer {
    seats: Vec<Seat>,
    /// Whether a record names it. Otherwise it is only on this node's command line.
    is_required: bool,
    /// The seats at which nothing answered.
    silent: Vec<String>,
    /// What those of this cluster said, and where they answered. Another cluster's server, or a new
    /// database, knows nothing, but does show that the enrolled one is no longer there.
    testimonies: Vec<(String, Testimony)>,
}

/// What answers at a seat's address, and the address at which this node reached it.
pub async fn reach(network: &Network, seat: &Seat) -> Option<(String, Testimony)> {
    let cluster = network.cluster();
    let recorded = &seat.member.address;
    let seeds = cluster.seed_stores();
    let told = seeds.iter().find(|it| it.name == seat.member.name && it.address != *recorded);
    let ask = async |address: &String| {
        Some((address.clone(), testimony_at(cluster, address).await.ok()?))
    };
    let is_it =
        |(_, testimony): &(String, Testimony)| testimony.process.member.address == *recorded;
    // The address that this node was told may be a tunnel, or may be out of date.
    match told {
        Some(told) if seat.moved_from.is_none() => match ask(&told.address).await? {
            answer if is_it(&answer) => Some(answer),
            _ => ask(recorded).await.filter(is_it),
        },
        Some(told) => match ask(recorded).await.filter(is_it) {
            None => ask(&told.address).await.filter(is_it),
            answer => answer,
        },
        None => ask(recorded).await.filter(|answer| is_it(answer) || seat.moved_from.is_none()),
    }
}

impl Witnesses {
    pub fn new(dir: &Path, network: Network) -> Witnesses {
        let told_path = dir.join(TOLD_FILE);
        let are_new = match state_file::read::<Vec<Member>>(&told_path) {
            Ok(told) => told.is_some_and(|told| told != network.cluster().stores),
            Err(_) => false,
        };
        let started = Instant::now();
        let (is_vouched, awaited, announced) = Default::default();
        let are_told_stores_new = Arc::new(AtomicBool::new(are_new));
        Witnesses {
            network,
            is_vouched,
            told_path,
            are_told_stores_new,
            awaited,
            started,
            announced,
        }
    }

    /// Saves the stores that this node was configured with, once `saved` has been confirmed.
    pub async fn remember_told_stores(&self, saved: &CachedMap) {
        saved.wait_for(|_, is_confirmed| is_confirmed).await;
        self.are_told_stores_new.store(false, Relaxed);
        let told = &self.network.cluster().stores;
        if let Err(error) = block_in_place(|| state_file::write(&self.told_path, told)) {
            tracing::warn!("{error}");
        }
    }

    pub fn note_announcement(&self, HolderAnnouncement(seats): HolderAnnouncement) {
        let mut announced = self.announced.lock();
        announced.retain(|(at, other)| at.elapsed() < AWAITED_FOR && *other != seats);
        announced.push((Instant::now(), seats));
    }

    /// Waits until this node has run for long enough to have heard from a holder that is within reach.
    pub async fn await_announcements(&self) {
        sleep_until(self.started + ANNOUNCEMENT_TIMEOUT).await;
    }

    /// Takes an operator's word that no silent server knows more than those that answer.
    pub fn vouch(&self) {
        self.is_vouched.send_replace(true);
    }

    pub fn is_vouched(&self) -> bool {
        *self.is_vouched.borrow()
    }

    /// Ends each such declaration once `is_led` resolves, since the map may then grant epochs that this
    /// node does not hear of. It never returns.
    pub async fn end_vouches<F: Future>(&self, is_led: impl Fn() -> F) {
        loop {
            let _ = self.is_vouched.subscribe().wait_for(|&is_vouched| is_vouched).await.is_ok();
            is_led().await;
            self.is_vouched.send_replace(false);
        }
    }

    /// The addresses of the servers that keep this node's map from going on.
    pub fn awaited(&self) -> Vec<String> {
        let awaited = self.awaited.lock().clone().filter(|(at, _)| at.elapsed() < AWAITED_FOR);
        awaited.map_or(Vec::new(), |(_, addresses)| addresses)
    }

    pub fn note_awaited(&self, addresses: Vec<String>) {
        *self.awaited.lock() = Some((Instant::now(), addresses));
    }

    /// As [`Witnesses::ask`], for a caller that will wait for those that are silent.
    pub async fn question(&self, own: &DatabaseRecord, others: &[DatabaseRecord]) -> Hearing {
        let hearing = self.ask(own, others).await;
        self.note_awaited(hearing.awaited());
        hearing
    }

    /// Asks the servers that `own` and `others` name, and those that they name in turn.
    pub async fn ask(&self, own: &DatabaseRecord, others: &[DatabaseRecord]) -> Hearing {
        let cluster = self.network.cluster();
        let id = cluster.identity.id();
        // An earlier epoch's record may name servers that are long gone.
        let named = |record: &DatabaseRecord| {
            let servers =
                record.witnesses_in(id).filter(|_| record.epoch.number >= own.epoch.number);
            servers.map(|seats| (seats.to_vec(), true)).collect::<Vec<_>>()
        };
        let seats = |stores: Vec<Member>| {
            Vec::from_iter(stores.into_iter().map(|member| Seat { member, moved_from: None }))
        };
        let mut unasked: Vec<_> = [own].into_iter().chain(others).flat_map(named).collect();
        let is_awaited = own.holder_in(id).is_none() || self.are_told_stores_new.load(Relaxed);
        unasked.push((seats(cluster.seed_stores()), is_awaited));
        // If an operator has named another server, the configured one may still know better.
        unasked.push((seats(cluster.stores.clone()), false));
        let announced = self.announced.lock().clone().into_iter();
        unasked.extend(announced.filter(|it| it.0.elapsed() < AWAITED_FOR).map(|it| (it.1, false)));
        let mut servers: Vec<HeardServer> = Vec::new();
        while !unasked.is_empty() {
            let mut round: Vec<(Vec<Seat>, bool)> = Vec::new();
            for (seats, is_required) in unasked.drain(..) {
                match servers.iter_mut().find(|heard| heard.seats == seats) {
                    Some(heard) => heard.is_required |= is_required,
                    None if round.iter().any(|(asked, _)| *asked == seats) => {}
                    None => round.push((seats, is_required)),
                }
            }
            let heard = join_all(round.into_iter().map(|(seats, it)| self.hear(seats, it))).await;
            let testimonies = heard.iter().flat_map(|server| &server.testimonies);
            unasked.extend(testimonies.flat_map(|(_, testimony)| named(&testimony.record)));
            servers.extend(heard);
        }
        Hearing { servers, is_vouched: self.is_vouched() }
    }

    async fn hear(&self, seats: Vec<Seat>, is_required: bool) -> HeardServer {
        let id = self.network.cluster().identity.id();
        let answers = join_all(seats.iter().map(|seat| reach(&self.network, seat))).await;
        let silent = seats.iter().zip(&answers).filter(|(_, answer)| answer.is_none());
        let silent = silent.map(|(seat, _)| seat.member.address.clone()).collect();
        let is_ours = |it: &Testimony| it.cluster.or(it.record.cluster) == id;
        let testimonies = answers.into_iter().flatten().filter(|(_, it)| is_ours(it)).collect();
        HeardServer { seats, is_required, silent, testimonies }
    }

    /// The maps of those witnesses that may have more than `own` does, each with its address. It is
    /// `None` if one of them does not show its map.
    pub async fn other_maps(
        &self,
        hearing: &Hearing,
        own: &ClusterMap,
    ) -> Option<Vec<(String, Arc<ClusterMap>)>> {
        let others = hearing.testimonies().filter(|(_, it)| !own.descends_from(it.map));
        maps_of(&self.network, others.collect()).await
    }
}

/// The maps of these witnesses, each with its address, unless one of them does not show its map.
pub async fn maps_of(
    network: &Network,
    witnesses: Vec<&(String, Testimony)>,
) -> Option<Vec<(String, Arc<ClusterMap>)>> {
    let fetch = async |(address, testimony): &(String, Testimony)| {
        let callee = Some(Member::id(&testimony.process.member));
        let map = Network::call_as_client(network.cluster(), address, callee, &GetMapCopy);
        Some((address.clone(), map.await.ok()?))
    };
    join_all(witnesses.into_iter().map(fetch)).await.into_iter().collect()
}

impl Hearing {
    /// The same, with no silent server excused.
    pub fn unvouched(self) -> Hearing {
        Hearing { is_vouched: false, ..self }
    }

    pub fn testimonies(&self) -> impl Iterator<Item = &(String, Testimony)> {
        self.servers.iter().flat_map(|server| &server.testimonies)
    }

    fn required(&self) -> impl Iterator<Item = &HeardServer> {
        let is_excused = |server: &HeardServer| self.is_vouched && server.is_silent();
        self.servers.iter().filter(move |server| server.is_required && !is_excused(server))
    }

    /// The addresses at which a server that must be heard is silent.
    pub fn awaited(&self) -> Vec<String> {
        let silent = self.required().filter(|server| server.is_silent());
        let mut addresses: Vec<_> = silent.flat_map(|server| server.silent.clone()).collect();
        addresses.sort();
        addresses.dedup();
        addresses
    }

    /// The latest record that any witness has.
    pub fn latest_record(&self) -> Option<&DatabaseRecord> {
        let testimonies = self.testimonies().map(|(_, testimony)| testimony);
        let ours = testimonies.filter(|it| it.record.cluster == it.cluster);
        ours.max_by_key(|it| (it.record.epoch.number, it.map.version())).map(|it| &it.record)
    }

    /// Whether `map` has every change that most processes of each server have heard of, and no witness
    /// has a later one. `own` is the map whose record the hearing began with.
    pub fn vouches_for(&self, map: &ClusterMap, own: &ClusterMap) -> bool {
        // The servers of epochs before `own` were not asked, and only they may have witnessed a move.
        if map.is_placeholder() || map.voters_since < own.voters_since {
            return false;
        }
        let agrees = |server: &HeardServer| {
            let dissent = server.testimonies.iter().filter(|(_, it)| !map.descends_from(it.map));
            2 * (server.silent.len() + dissent.count()) < server.seats.len()
        };
        self.required().all(agrees) && !self.testimonies().any(|(_, it)| map.may_precede(it.map))
    }
}

impl HeardServer {
    fn is_silent(&self) -> bool {
        2 * self.silent.len() >= self.seats.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_map_from_before_a_known_move_is_vouched_for_although_no_witness_objects() {
        let hearing = Hearing { servers: Vec::new(), is_vouched: false };
        let map =
            |version, voters_since| ClusterMap { version, voters_since, ..Default::default() };
        let own = map(9, 5);
        assert!(hearing.vouches_for(&map(5, 5), &own));
        assert!(!hearing.vouches_for(&map(4, 1), &own));
    }
}
