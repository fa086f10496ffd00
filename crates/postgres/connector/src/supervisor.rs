//! One tenure after another: find the primary, take the lock, claim the epoch, follow the slot.
//!
//! Any failure ends the tenure, and the next begins again from the log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use snapdex_link::{Claimant, HorizonLeases, Link, Role};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::Network;
use snapdex_protocol::record::{Epoch, Standing};
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::xid::Xid;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::committer::{self, MAX_STEPS};
use crate::database::Connector;
use crate::decoder::Decoder;
use crate::generations::Generations;
use crate::installation::{Installation, LockedServer, Slot};
use crate::labels::Labels;
use crate::log::{self, Log};
use crate::login::{Login, Server, Session};
use crate::other_hosts::{OtherHosts, Promoted};
use crate::probe::{self, MAX_WAITING, Probe, Prober};
use crate::replication::ServerError;
use crate::spare_definitions::SpareDefinitions;
use crate::stuck_slot::DecodingFailures;
use crate::tenure::{Ended, State, Tenure};
use crate::token_cipher::TokenKey;
use crate::tokens::Tokens;
use crate::{build, build_record, check, timeline, upkeep};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A connector that is not enrolled keeps the lock for this long, and then lets another try.
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The session with the lock is idle meanwhile, which it may be for 10 s.
const DEPOSITION_TIMEOUT: Duration = Duration::from_secs(4);

pub struct Supervisor {
    pub connector: Arc<Connector>,
    pub claimant: Claimant,
    pub network: Network,
    pub login: Login,
    pub search_address: Option<String>,
    pub is_old_primary_fenced: bool,
    pub spare: SpareDefinitions,
}

impl Supervisor {
    /// It never returns.
    pub async fn run(mut self) {
        let mut failures = DecodingFailures::default();
        loop {
            let Err(error) = self.follow_primary(&mut failures).await;
            self.claimant.resign();
            *self.connector.claiming.lock().await = None;
            let text = format!("{error:#}");
            // Health shows this to anybody, and an error in decoding may quote a row.
            let problem = match error.downcast_ref() {
                Some(ServerError { sqlstate, .. }) => format!(
                    "the server has ended the replication with the error {sqlstate}; see the \
                     connector's log"
                ),
                None => text.clone(),
            };
            {
                let mut standing = self.connector.standing.lock();
                standing.folder = None;
                if standing.problem.replace(problem.clone()) != Some(problem) {
                    tracing::error!("{text}");
                }
            }
            match error.downcast_ref() {
                Some(Promoted(address)) => self.login.begin_with(address),
                None => self.login.rotate(),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow_primary(
        &self,
        failures: &mut DecodingFailures,
    ) -> Result<std::convert::Infallible> {
        let (server, session) = self.login.find_primary().await?;
        for finding in check::findings(&self.login, &server, &session).await? {
            if let Some(remedy) = finding.remedy.filter(|_| finding.is_essential) {
                bail!("the connector requires that {}: {remedy}", finding.requirement);
            }
        }
        let other_hosts =
            OtherHosts::watch(&self.login, &server, &session, self.is_old_primary_fenced).await?;
        let server = tokio::select! {
            locked = self.await_lock(&server, &session) => locked?,
            promoted = other_hosts.promotion() => bail!(promoted),
        };
        // A claim here would give the map a floor that the successor lacks.
        other_hosts.expect_no_successor().await?;
        let cluster = &self.network.cluster().name;
        let installation =
            Installation::install(&session, cluster, self.search_address.as_deref(), &self.spare)
                .await?;
        let database = session.query_one("SELECT current_database()::text", &[]).await?.get(0);
        let log = Log::open(session, &self.connector.feed).await?;
        {
            let mut standing = self.connector.standing.lock();
            let logged = log.state.incarnation_start.incarnation;
            standing.last_incarnation = standing.last_incarnation.max(logged);
            standing.database = database;
            standing.folder = Some(installation.id);
            standing.standby_floor = None;
        }
        let (mut log, epoch) = self.claim(log, &other_hosts).await?;
        // This comes before the slot is made, which waits for the writers that wait for this.
        timeline::accept(&log.session).await?;
        let slot = self.begin_incarnation(&mut log, epoch, failures).await?;
        let from = log.state.decoded;
        let outcome = self.serve(server, log, slot, installation, epoch, other_hosts).await;
        outcome.inspect_err(|error| failures.record(from, error))
    }

    /// Stands by while another connector has the lock.
    async fn await_lock(&self, server: &Server, session: &Session) -> Result<LockedServer> {
        let mut spare = self.spare.clone();
        loop {
            if let Some(locked) = LockedServer::try_lock(server, session).await? {
                return Ok(locked);
            }
            if !matches!(self.claimant.standing(), Standing::Standby { .. }) {
                tracing::info!("another connector follows the database, so this one stands by");
                self.claimant.set_role(Role::Standby);
            }
            if let Some(it) = Installation::read(session, &self.network.cluster().name).await? {
                // The other connector may be of a release that lacks those tables.
                _ = spare.save(session).await;
                let floor = log::last_echoed(session).await?;
                let mut standing = self.connector.standing.lock();
                standing.folder = Some(it.id);
                standing.standby_floor = floor;
                standing.problem = None;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Lends the log to the claimant until that has the epoch.
    async fn claim(&self, log: Log, other_hosts: &OtherHosts) -> Result<(Log, Epoch)> {
        // A grant may have arrived just as the last attempt was given up.
        self.claimant.resign();
        *self.connector.claiming.lock().await = Some(log);
        self.claimant.set_role(Role::Primary);
        let began = Instant::now();
        let mut standings = self.claimant.subscribe();
        loop {
            _ = timeout(POLL_INTERVAL, standings.wait_for(|it| it.epoch().is_some())).await.is_ok();
            let mut claiming = self.connector.claiming.lock().await;
            let log = claiming.take().context("cannot write to snapdex.log")?;
            let standing = self.claimant.standing();
            if let Some(epoch) = standing.epoch() {
                return Ok((log, epoch));
            }
            if standing == Standing::LacksFloor {
                self.free_writers(&log.session, other_hosts).await?;
            }
            if standing != Standing::Claiming && began.elapsed() >= ENROLMENT_TIMEOUT {
                bail!(self.claimant.advice().unwrap_or_default());
            }
            log.session.batch_execute("").await?;
            *claiming = Some(log);
        }
    }

    /// A promoted server that lacks the end of the log is searched only once an operator has accepted
    /// the loss. The application's writes must not wait for that.
    async fn free_writers(&self, session: &Session, other_hosts: &OtherHosts) -> Result<()> {
        if timeline::is_accepted(session).await? || other_hosts.has_rival().await {
            return Ok(());
        }
        if timeout(DEPOSITION_TIMEOUT, self.claimant.depose_holder()).await == Ok(true) {
            tracing::warn!("the former primary has been deposed, so this server takes writes");
            timeline::accept(session).await?;
        }
        Ok(())
    }

    /// Logs the incarnation. Unless the slot still has all that follows the log, every index is first
    /// given up, and the slot is then made anew.
    async fn begin_incarnation(
        &self,
        log: &mut Log,
        epoch: Epoch,
        failures: &DecodingFailures,
    ) -> Result<Slot> {
        let feed = &self.connector.feed;
        Slot::read(&log.session).await?.free(&log.session).await?;
        let slot = Slot::read(&log.session).await?;
        if log.is_original && log.state.decoded.is_some() {
            log.state.decoded = log.state.decoded.max(slot.resting_place());
        }
        let is_intact = slot.continues(log.state.server.0, log.state.decoded)
            && !failures.is_stuck_at(log.state.decoded);
        let has_moved = std::mem::replace(&mut log.state.server, slot.server) != slot.server;
        if !is_intact {
            if log.state.decoded.take().is_some() {
                tracing::error!(
                    "the replication slot was lost, moved or unreadable, so every index is stale"
                );
            }
            log.state.serving.clear();
        }
        for (&table, built) in &mut log.state.serving {
            build_record::migrate(&log.session, table, &built.capture).await?;
            let capture = Arc::get_mut(&mut built.capture).expect("it has just been read");
            capture.labels = Labels::read(&log.session, table, &capture.layout).await?;
        }
        log.state.serving.retain(|_, it| it.capture.definition.mapping.is_current());

        let incarnation = {
            let last = &mut self.connector.standing.lock().last_incarnation;
            *last = Incarnation::before_epoch(epoch.number).max(*last).next(rand::random());
            *last
        };
        log.push_incarnation(incarnation, has_moved && is_intact);
        log.write(feed, None).await?;
        if !is_intact {
            let wait = format!(
                "the connector is creating its slot {}, which waits for every transaction that has \
                 written to any of the server's databases; see pg_stat_activity and pg_prepared_xacts",
                slot.name
            );
            tracing::info!("{wait}");
            self.connector.standing.lock().problem = Some(wait);
            self.connector.standing.lock().creating_slot = Some(Instant::now());
            let created = slot.create(&log.session).await;
            self.connector.standing.lock().creating_slot = None;
            let (start, highest) = created?;
            log.state.decoded = Some(start);
            log.state.highest_visible = highest;
            log.state.unseen_commits.clear();
            log.require_checkpoint();
            log.write(feed, None).await?;
        }
        Ok(slot)
    }

    async fn serve(
        &self,
        server: LockedServer,
        mut log: Log,
        slot: Slot,
        installation: Installation,
        epoch: Epoch,
        other_hosts: OtherHosts,
    ) -> Result<std::convert::Infallible> {
        let from = log.state.decoded.expect("there is a slot");
        let (stream, sender) =
            server.connect_for_replication().await?.start(&slot.name, from).await?;
        // The server would skip a gap without an error. Only now can nobody else move the slot.
        ensure!(
            Slot::read(&log.session).await?.continues(slot.server.0, Some(from)),
            "the slot has been moved"
        );
        let token_key = TokenKey::read(&log.session).await?;
        let mut prober = Prober::new(server.connect().await?).await?;
        let barrier_session = server.connect().await?;
        let shared_session = server.connect().await?;
        let state = first_state(&mut log, prober.probe(&[]).await?);
        // Earlier tokens may be too old, or from before the slot. This has later ones carry their edits again.
        log.session.batch_execute("UPDATE snapdex.installation SET cluster = cluster").await?;

        let (steps, step_queue) = mpsc::channel(MAX_STEPS);
        let (decoded, decoded_queue) = mpsc::channel(MAX_STEPS);
        let (probes, probe_queue) = mpsc::channel(MAX_WAITING);
        let (barriers, barrier_queue) = mpsc::channel(MAX_WAITING);
        let incarnation = log.state.incarnation_start.incarnation;
        let indexes =
            state.generations.captures().map(|(_, it)| (it.generation, it.definition.clone()));
        let horizon = state.horizon.position();
        let tenure = Arc::new(Tenure {
            server,
            token_key,
            link: Link::start(incarnation, self.connector.clone(), &self.claimant, indexes),
            feed: self.connector.feed.clone(),
            key_table: Default::default(),
            shared_session,
            leases: HorizonLeases::inherit(&self.network.nodes(), horizon, Instant::now()),
            state: state.into(),
            captures_version: Default::default(),
            builds_wanted: Default::default(),
            definitions_changed: Default::default(),
            backfills: Semaphore::new(build::MAX_BUILDS),
            other_hosts,
            received: Default::default(),
            applied: Default::default(),
            horizon_rounds: Default::default(),
            steps,
            probes,
            barriers,
            ended: Default::default(),
        });

        let mut tasks = JoinSet::new();
        macro_rules! spawn {
            (|$tenure:ident| $task:expr) => {{
                let $tenure = tenure.clone();
                tasks.spawn(async move { $task.await });
            }};
        }
        let echo_prefix = log.echo_prefix.clone();
        let spare = self.spare.clone();
        let slot_name = slot.name.clone();
        spawn!(|it| Decoder::new(&it, decoded, installation.secret, echo_prefix).run(stream));
        spawn!(|it| committer::await_shards(&it, decoded_queue));
        spawn!(|it| committer::run(&it, log, step_queue));
        spawn!(|it| build::run(&it));
        spawn!(|it| upkeep::confirm(&it, sender));
        spawn!(|it| upkeep::sweep_tokens(&it));
        spawn!(|it| upkeep::advance_horizons(&it));
        spawn!(|it| upkeep::watch_server(&it, &slot_name, spare));
        spawn!(|it| upkeep::unblock_stream(&it));
        spawn!(|it| timeline::fence_prepared_tables(&it));
        tasks.spawn(prober.run(probe_queue));
        tasks.spawn(probe::run_barriers(barrier_session, barrier_queue));
        {
            let mut standing = self.connector.standing.lock();
            standing.tenure = Some(tenure.clone());
            standing.problem = None;
        }
        tracing::info!("the connector serves as incarnation {incarnation}");

        let mut standings = self.claimant.subscribe();
        let deposed = async { standings.wait_for(|it| it.epoch() != Some(epoch)).await.is_ok() };
        let error = tokio::select! {
            error = first_failure(&mut tasks) => error,
            promoted = tenure.other_hosts.promotion() => promoted.into(),
            _ = deposed => anyhow!("the connector has lost the cluster's epoch"),
        };
        self.connector.standing.lock().tenure = None;
        tenure.ended.cancel();
        tenure.link.stop();
        tasks.shutdown().await;
        Err(error)
    }
}

/// Why the tenure is over. A task that fails closes its channels, so its peers may end before it does.
async fn first_failure(tasks: &mut JoinSet<Result<()>>) -> anyhow::Error {
    while let Some(ended) = tasks.join_next().await {
        match ended.expect("a task has panicked") {
            Err(error) if !error.is::<Ended>() => return error,
            _ => {}
        }
    }
    Ended.into()
}

fn first_state(log: &mut Log, latest: Arc<Probe>) -> State {
    log.state.record_visible(&latest.snapshot);
    let logged = &log.state;
    let inherited = logged.unseen_commits.clone();
    // Whether a transaction that is not known here has committed cannot be asked, so it may have.
    let order =
        CommitOrder::new(logged.incarnation_start, logged.highest_visible, inherited, |_| true);
    let mut order = order.starting_at(logged.head);
    order.forget(Xid(0), &latest.snapshot);
    State {
        order,
        latest,
        generations: Generations { serving: logged.serving.clone(), ..Generations::default() },
        streamed: Vec::new(),
        tokens: Tokens::new(),
        backends: Default::default(),
        horizon: logged.horizon.clone(),
        last_change: logged.last_change,
        is_cleanup_off: logged.is_cleanup_off,
        held_by: None,
        history: log.history(),
        echo: None,
        resting_place: Default::default(),
        last_checkpoint: log.last_checkpoint,
        trimmed: Default::default(),
        warning: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_failure_is_reported_even_if_its_peers_end_first() {
        let mut tasks = JoinSet::new();
        let peers = [tasks.spawn(async { Ok(()) }), tasks.spawn(async { Err(Ended.into()) })];
        tasks.spawn(async move {
            while !peers.iter().all(|peer| peer.is_finished()) {
                tokio::task::yield_now().await;
            }
            bail!("the connection was lost")
        });
        assert_eq!(first_failure(&mut tasks).await.to_string(), "the connection was lost");
    }
}
