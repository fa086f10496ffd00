//! The failure detector: every process probes the others, and works out its own [`LeaderFitness`].
//!
//! Commits cross between the database and the nodes, so those links are probed in every round, from
//! both ends. Each end opens its own connection, and the link works only if both do. Links between
//! nodes are many, so each node probes only a few of them in a round, in turn.
//!
//! Three things keep a busy cluster from looking broken:
//!
//! - Time is counted in rounds, and missed rounds are not made up. A process that was itself paused
//!   does not blame its peers.
//! - A latency is the lower quartile of the last few seconds, so a burst of work does not move it.
//! - A process with a backlog of data fills the queues of its own port, as any other leader would. So
//!   neither end of its links takes samples meanwhile. A link's latency is the lower of their figures.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::discovery::NodeDiscovery;
use crate::fitness::LeaderFitness;
use crate::map::ClusterMap;
use crate::{MemberId, Router, requests};

const ROUND: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A link is broken once a probe has had no reply for this many rounds.
const BROKEN_ROUNDS: u64 = 3;
/// A process has noticed a death once so many of its rounds have ended since.
pub const NOTICE_ROUNDS: u64 = BROKEN_ROUNDS + 1;
/// Health reports a broken link only after this many rounds, because brief outages need no
/// operator.
const REPORTED_ROUNDS: u64 = 8;
/// A member whose probes fail immediately this many times in a row has no listening process.
const DOWN_REFUSALS: u32 = 3;
/// A silent member may only be paused or partitioned, so it counts as down only after this many
/// rounds.
const DOWN_ROUNDS: u64 = 40;
/// How many processes of the same kind are probed in a round, in addition to suspected ones.
const PEERS_PER_ROUND: usize = 2;
const WINDOW_SAMPLES: usize = 12;
/// Fewer samples than this say nothing yet. The first ones include opening connections and files.
const MIN_SAMPLES: usize = 4;

requests! {
    HealthProbe = 63 => ProbeReply;
    GetPeerHealth = 64 => PeerHealthReport;
}

#[derive(Serialize, Deserialize)]
struct HealthProbe {
    from: MemberId,
    /// The round trip that the sender has measured on this link.
    round_trip: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
struct ProbeReply {
    leads_database: bool,
    has_backlog: bool,
}

/// Asks a process what its failure detector has seen.
#[derive(Serialize, Deserialize)]
pub struct GetPeerHealth;

/// What a process has seen of the others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerHealthReport {
    /// Its own fitness to lead.
    pub fitness: LeaderFitness,
    /// The members that answered its latest probe.
    pub reachable: Vec<MemberId>,
    /// The members that have answered none for a couple of seconds.
    pub unreachable: Vec<MemberId>,
}

/// What the failure detector has found in one round.
pub struct HealthObservation {
    /// This process's fitness to lead.
    pub fitness: LeaderFitness,
    /// The members that refuse connections, have long been silent, or have never answered.
    pub down: Vec<MemberId>,
}

/// The process that a failure detector runs in.
pub trait MonitoredProcess: Send + Sync {
    /// How long its latest write to the Raft log took, or has taken so far, if there has been one
    /// since the last call.
    fn take_write_latency(&self) -> Option<Duration>;

    /// Takes what the failure detector has found in a round.
    fn observe(&self, observation: HealthObservation);
}

/// A process that is in no Raft group, such as PostgreSQL, only takes part in the probing.
impl MonitoredProcess for () {
    fn take_write_latency(&self) -> Option<Duration> {
        None
    }

    fn observe(&self, _: HealthObservation) {}
}

/// A process's failure detector. Clones share it.
#[derive(Clone)]
pub struct FailureDetector(Arc<SharedDetectorState>);

struct SharedDetectorState {
    me: MemberId,
    discovery: NodeDiscovery,
    state: Mutex<DetectorState>,
}

#[derive(Default)]
struct DetectorState {
    round: u64,
    /// Whether data was waiting to leave this process when the round began.
    has_backlog: bool,
    links: BTreeMap<MemberId, PeerConnectionHealth>,
    writes: LatencyWindow,
    fitness: LeaderFitness,
}

/// What is known of the link to one member.
#[derive(Default)]
struct PeerConnectionHealth {
    /// Whether it is between a store and a node.
    is_cross_tier: bool,
    /// The round of the first probe that was sent after the last reply.
    unanswered_since: Option<u64>,
    /// How many probes in a row have failed without a wait.
    refusals: u32,
    /// The round in which the member last probed us, if it ever has.
    probed_us_in: Option<u64>,
    round_trips: LatencyWindow,
    their_round_trip: Option<Duration>,
    leads_database: bool,
}

/// The last few samples of a latency.
#[derive(Default)]
struct LatencyWindow(VecDeque<Duration>);

impl FailureDetector {
    /// The failure detector of the member `me`.
    pub fn new(me: MemberId, discovery: NodeDiscovery) -> FailureDetector {
        FailureDetector(Arc::new(SharedDetectorState { me, discovery, state: Mutex::default() }))
    }

    /// Adds the answers to other failure detectors and to health checks.
    pub fn routes(
        &self,
        router: Router,
        leads_database: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Router {
        let detector = self.clone();
        let answer = move |probe| {
            let leads_database = leads_database();
            let mut state = detector.0.state.lock();
            state.note_probe(&probe);
            std::future::ready(ProbeReply { leads_database, has_backlog: state.has_backlog })
        };
        router
            .request::<HealthProbe, _>(answer)
            .request_with(self, async |detector, GetPeerHealth| detector.0.state.lock().report())
    }

    /// Probes the other members and tells `process` the results. It never returns.
    pub async fn run(self, process: impl MonitoredProcess) {
        let SharedDetectorState { me, discovery, state } = &*self.0;
        let is_store = discovery.network.cluster().identity.is_store();
        let mut probes = JoinSet::new();
        loop {
            while probes.try_join_next().is_some() {}
            let map = discovery.map.get();
            let stores: Vec<_> = discovery.network.stores().iter().map(|it| it.id()).collect();
            let others =
                discovery.cluster().members().map(|member| member.id()).collect::<Vec<_>>();
            let others = others.into_iter().filter(|id| id != me);
            let others = others.map(|id| (id, stores.contains(&id) != is_store)).collect();
            let has_backlog = discovery.network.has_backlog();
            state.lock().has_backlog = has_backlog;
            for (peer, round_trip) in
                state.lock().start_round(&others, |id| discovery.network.is_down(id))
            {
                probes.spawn(self.clone().probe(peer, HealthProbe { from: *me, round_trip }));
            }
            sleep(ROUND).await;

            let write_latency = process.take_write_latency();
            let fitness = state.lock().end_round(write_latency, is_store.then_some(&map));
            let down = state.lock().down();
            process.observe(HealthObservation { fitness, down });
        }
    }

    async fn probe(self, peer: MemberId, probe: HealthProbe) {
        let start = Instant::now();
        let reply = timeout(PROBE_TIMEOUT, self.0.discovery.network.call(peer, &probe)).await;
        let mut state = self.0.state.lock();
        let has_backlog = state.has_backlog;
        let Some(link) = state.links.get_mut(&peer) else { return };
        match reply {
            Ok(Ok(reply)) => {
                link.unanswered_since = None;
                link.refusals = 0;
                if !(has_backlog || reply.has_backlog)
                    || link.round_trips.lower_quartile().is_none()
                {
                    link.round_trips.push(start.elapsed());
                }
                link.leads_database = reply.leads_database;
            }
            Ok(Err(_)) if start.elapsed() < ROUND => {
                link.refusals = link.refusals.saturating_add(1)
            }
            Ok(Err(_)) | Err(_) => link.refusals = 0,
        }
    }
}

impl DetectorState {
    /// Takes the other members, each with whether it is of the other kind. Returns those to probe,
    /// each with the round trip measured so far.
    fn start_round(
        &mut self,
        others: &BTreeMap<MemberId, bool>,
        is_disconnected: impl Fn(MemberId) -> bool,
    ) -> Vec<(MemberId, Option<Duration>)> {
        self.links.retain(|id, _| others.contains_key(id));
        for (&id, &is_cross_tier) in others {
            self.links.entry(id).or_insert_with(|| PeerConnectionHealth {
                is_cross_tier,
                ..PeerConnectionHealth::default()
            });
        }
        let peers: Vec<_> = others.iter().filter(|(_, cross)| !**cross).map(|(id, _)| id).collect();
        let first = (self.round as usize * PEERS_PER_ROUND).checked_rem(peers.len()).unwrap_or(0);
        let in_turn: Vec<_> = peers.into_iter().cycle().skip(first).take(PEERS_PER_ROUND).collect();
        let mut due = Vec::new();
        for (id, link) in &mut self.links {
            let is_in_doubt = !link.is_answering(self.round, 1) || is_disconnected(*id);
            if link.is_cross_tier || is_in_doubt || in_turn.contains(&id) {
                link.unanswered_since.get_or_insert(self.round);
                due.push((*id, link.round_trips.lower_quartile()));
            }
        }
        due
    }

    fn note_probe(&mut self, probe: &HealthProbe) {
        if let Some(link) = self.links.get_mut(&probe.from) {
            link.probed_us_in = Some(self.round);
            link.their_round_trip = probe.round_trip;
        }
    }

    /// A store passes the map, which says what it has to reach.
    fn end_round(
        &mut self,
        write_latency: Option<Duration>,
        map: Option<&ClusterMap>,
    ) -> LeaderFitness {
        self.round += 1;
        // An idle disk keeps its last measurements. Forgetting them would give leadership back to a
        // slow disk.
        if let Some(latency) = write_latency {
            self.writes.push(latency);
        }
        let works = |link: &&PeerConnectionHealth| link.works(self.round);
        let cross_tier = self.links.values().filter(|link| link.is_cross_tier);
        let peers = self.links.values().filter(|link| !link.is_cross_tier).filter(works);
        // These are the links that commits would cross, if this process led.
        let served = cross_tier.clone().filter(works);
        let served: Vec<_> = served.filter(|link| map.is_some() || link.leads_database).collect();
        let (unreachable_groups, unreachable_nodes) = match map {
            Some(map) => {
                let is_reached = |id| self.links.get(id).filter(works).is_some();
                let groups =
                    map.replica_groups().map(|replica_group| map.replica_nodes(replica_group));
                let lost = groups.filter(|replica_nodes| !replica_nodes.iter().any(is_reached));
                (lost.count(), cross_tier.count() - served.len())
            }
            None => (usize::from(served.is_empty()), 0),
        };
        let missed = self.links.iter().filter(|(_, link)| link.is_cross_tier && !works(link));
        // An id is a hash of a name already.
        let digest = missed.map(|(id, _)| id.0).reduce(u64::wrapping_add);
        let is_silent_peer = |link: &&PeerConnectionHealth| {
            !link.is_cross_tier && link.silent_rounds(self.round) >= REPORTED_ROUNDS
        };
        self.fitness = LeaderFitness {
            unreachable_groups: unreachable_groups as u32,
            unreachable_nodes: unreachable_nodes as u32,
            unreachable_digest: map.and(digest),
            silent_peers: self.links.values().filter(is_silent_peer).count() as u32,
            network_latency: median(
                served.into_iter().filter_map(PeerConnectionHealth::round_trip),
            ) + median(peers.filter_map(PeerConnectionHealth::round_trip)),
            disk_latency: self.writes.lower_quartile().unwrap_or_default(),
            stolen_percent: snapdex_runtime::stolen_time::percent(),
            probe_round: map.map(|_| self.round as u8),
        };
        self.fitness
    }

    fn down(&self) -> Vec<MemberId> {
        let is_down = |link: &PeerConnectionHealth| {
            link.refusals >= DOWN_REFUSALS || !link.is_answering(self.round, DOWN_ROUNDS)
        };
        self.links.iter().filter(|(_, link)| is_down(link)).map(|(&id, _)| id).collect()
    }

    fn report(&self) -> PeerHealthReport {
        let members = |holds: &dyn Fn(&PeerConnectionHealth) -> bool| {
            self.links.iter().filter(|(_, link)| holds(link)).map(|(&id, _)| id).collect()
        };
        PeerHealthReport {
            fitness: self.fitness,
            reachable: members(&|link| link.is_answering(self.round, 1)),
            unreachable: members(&|link| link.silent_rounds(self.round) >= REPORTED_ROUNDS),
        }
    }
}

impl PeerConnectionHealth {
    fn silent_rounds(&self, round: u64) -> u64 {
        self.unanswered_since.map_or(0, |since| round - since)
    }

    fn is_answering(&self, round: u64, limit_rounds: u64) -> bool {
        !self.round_trips.0.is_empty() && self.silent_rounds(round) < limit_rounds
    }

    fn works(&self, round: u64) -> bool {
        let probes_us = self.probed_us_in.is_some_and(|last| round - last <= BROKEN_ROUNDS + 1);
        self.is_answering(round, BROKEN_ROUNDS) && (probes_us || !self.is_cross_tier)
    }

    fn round_trip(&self) -> Option<Duration> {
        let ours = self.round_trips.lower_quartile()?;
        Some(self.their_round_trip.map_or(ours, |theirs| theirs.min(ours)))
    }
}

impl LatencyWindow {
    fn push(&mut self, sample: Duration) {
        if self.0.len() == WINDOW_SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(sample);
    }

    fn lower_quartile(&self) -> Option<Duration> {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort();
        (sorted.len() >= MIN_SAMPLES).then(|| sorted[(sorted.len() - 1) / 4])
    }
}

/// The lower median, so that one slow peer out of two does not make this process look slow.
pub fn median(latencies: impl Iterator<Item = Duration>) -> Duration {
    let mut sorted: Vec<_> = latencies.collect();
    sorted.sort();
    sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: MemberId = MemberId(1);

    /// A round on a node whose only link is to the leading store.
    fn round(
        state: &mut DetectorState,
        reply_millis: Option<u64>,
        is_probed: bool,
    ) -> LeaderFitness {
        state.start_round(&[(STORE, true)].into(), |_| false);
        if is_probed {
            state.note_probe(&HealthProbe { from: STORE, round_trip: None });
        }
        if let (Some(link), Some(millis)) = (state.links.get_mut(&STORE), reply_millis) {
            link.unanswered_since = None;
            link.round_trips.push(Duration::from_millis(millis));
            link.leads_database = true;
        }
        state.end_round(None, None)
    }

    #[test]
    fn a_link_is_broken_within_about_a_second_if_either_direction_is() {
        for (reply_millis, is_probed) in [(None, true), (Some(1), false)] {
            let mut state = DetectorState::default();
            assert_eq!(round(&mut state, Some(1), true).unreachable_groups, 0);
            let rounds = (0..4).map(|_| round(&mut state, reply_millis, is_probed));
            let unreachable: Vec<_> = rounds.map(|fitness| fitness.unreachable_groups).collect();
            assert_eq!([unreachable[1], unreachable[3]], [0, 1]);
        }
    }

    /// The fitness of a store that misses one of the nodes 2 and 3, and knows of one group, on `host`.
    fn store_fitness(missed: u64, host: u64) -> LeaderFitness {
        let mut state = DetectorState::default();
        state.start_round(&[2, 3].map(|node| (MemberId(node), true)).into(), |_| false);
        let reached = MemberId(5 - missed);
        state.note_probe(&HealthProbe { from: reached, round_trip: None });
        state.links.get_mut(&reached).unwrap().round_trips.push(Duration::ZERO);
        let map = ClusterMap { map_voters: vec![MemberId(host)], ..ClusterMap::default() };
        state.end_round(None, Some(&map))
    }

    #[test]
    fn a_store_is_no_fitter_for_not_knowing_what_a_dead_node_had() {
        let leader = store_fitness(3, 3);
        assert_eq!(leader.unfit_compared_to(&store_fitness(3, 2)), None);
        assert!(leader.unfit_compared_to(&store_fitness(2, 3)).is_some());
    }

    #[test]
    fn a_link_is_slow_only_if_nearly_every_probe_is() {
        let mut state = DetectorState::default();
        let mut latency = |millis| round(&mut state, Some(millis), true).network_latency;
        for millis in [1, 300, 300].repeat(10) {
            assert!(latency(millis) <= Duration::from_millis(1));
        }
        assert_eq!((0..12).map(|_| latency(100)).last(), Some(Duration::from_millis(100)));
    }
}
