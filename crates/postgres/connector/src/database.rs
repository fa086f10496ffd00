//! The connector as the nodes and the map see it: a database of one store, which leads during a tenure.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use parking_lot::Mutex;
use snapdex_link::{CommitFeed, Database, FeedTrim, Link, Server, Token};
use snapdex_mvcc::{Generation, Incarnation, Position};
use snapdex_protocol::MemberId;
use snapdex_protocol::discovery::NodeDiscovery;
use snapdex_protocol::maintenance::CleanupProgress;
use snapdex_protocol::record::{Floor, FolderId};
use snapdex_protocol::status::{IndexedTable, PinStatus, StoreReport};
use snapdex_protocol::to_database::{
    DatabaseError, HorizonLease, LeaseReply, NO_GENERATION, PinSnapshot, SearchSnapshot,
    SpendFirstScrollId,
};
use snapdex_relay::report::{lone_store_report, oldest_snapshots};

use crate::hosts::{Hosts, Identity};
use crate::log::Log;
use crate::tenure::{Ended, Retirement, State, Step, Tenure};
use crate::{backfill, build};

/// How long a caller that only wants to know the indexes waits for the latest ones.
const CATALOGUE_PATIENCE: Duration = Duration::from_millis(50);
/// How long searches with tokens wait for a new slot.
const NEW_SLOT_PATIENCE: Duration = Duration::from_secs(2);

pub struct Connector {
    pub me: MemberId,
    pub feed: Arc<CommitFeed>,
    pub hosts: Arc<Hosts>,
    pub standing: Mutex<Standing>,
    /// The log, from when the lock has been taken until the epoch has been granted.
    pub claiming: tokio::sync::Mutex<Option<Log>>,
}

/// Where this connector stands with the database.
#[derive(Default)]
pub struct Standing {
    pub tenure: Option<Arc<Tenure>>,
    pub database: String,
    /// The installation's id, while there is a session.
    pub folder: Option<FolderId>,
    /// How far the log goes, while another connector writes it.
    pub standby_floor: Option<Floor>,
    pub last_incarnation: Incarnation,
    /// Why there is no tenure.
    pub problem: Option<String>,
    /// Since when it has been creating its slot.
    pub creating_slot: Option<Instant>,
    /// Why standbys could not be searched after a failover.
    pub unfit_standbys: Vec<String>,
}

impl Connector {
    pub fn tenure(&self) -> Result<Arc<Tenure>, Ended> {
        self.standing.lock().tenure.clone().ok_or(Ended)
    }

    /// What is down while there is no tenure, given the last `problem`.
    fn outage(&self, problem: Option<&str>) -> Option<String> {
        let Some(fenced) = self.hosts.find(Identity::is_fenced) else {
            return problem.map(String::from);
        };
        let last = problem.map_or(String::new(), |it| format!(". The connector last said: {it}"));
        Some(format!(
            "the server {fenced} has been promoted or restored, and takes no write to an indexed \
             table until a connector has reached most of the map's voters and accepted it{last}"
        ))
    }

    async fn retire(&self, generation: Generation, why: Retirement) {
        if let Ok(tenure) = self.tenure() {
            _ = tenure.commit(Step::Retire(generation, why)).await;
        }
    }
}

#[async_trait]
impl Database for Connector {
    fn is_leading(&self) -> bool {
        self.tenure().is_ok()
    }

    fn feed(&self) -> &CommitFeed {
        &self.feed
    }

    fn link(&self) -> Option<Link> {
        self.tenure().ok().map(|tenure| tenure.link.clone())
    }

    async fn fresh(&self) -> Result<SearchSnapshot, DatabaseError> {
        let tenure = self.tenure()?;
        tenure.refresh().await?;
        Ok(tenure.state.lock().present()?.snapshot)
    }

    /// It must not wait for decoding, which may be waiting for the very shard that asks. A connector
    /// that has lost the lock can log nothing more, and its successor has an incarnation of its own.
    async fn logged(&self) -> Result<SearchSnapshot, DatabaseError> {
        let tenure = self.tenure()?;
        _ = tokio::time::timeout(CATALOGUE_PATIENCE, tenure.catch_up(Vec::new())).await;
        tenure.commit(Step::Heartbeat).await?;
        let state = tenure.state.lock();
        let mut logged = state.present()?.snapshot;
        logged.snapshot.position = logged.snapshot.position.max(state.last_change);
        logged.snapshot.running = None;
        Ok(logged)
    }

    fn admit_tokens(&self) -> Result<(), DatabaseError> {
        let since = self.standing.lock().creating_slot;
        if since.is_some_and(|since| since.elapsed() >= NEW_SLOT_PATIENCE) {
            let reason = "every index is stale, and the connector's new slot waits for the open \
                          writers; try again in another transaction";
            return Err(snapdex_schema::ErrorKind::Unavailable.because(reason).into());
        }
        Ok(())
    }

    async fn resolve(
        &self,
        token: &str,
        keep_alive: Option<Duration>,
    ) -> Result<SearchSnapshot, DatabaseError> {
        Ok(self.tenure()?.resolve(token, keep_alive.unwrap_or_default()).await?.snapshot)
    }

    async fn pin(&self, request: PinSnapshot) -> Result<String, DatabaseError> {
        let tenure = self.tenure()?;
        tenure.refresh().await?;
        let state = &mut *tenure.state.lock();
        let snapshot = state.present()?.snapshot.snapshot;
        let token = state.tokens.holds.pin(state.latest.snapshot.clone(), snapshot, request)?;
        state.tokens.add_pin(token, state.latest.catalogue.clone());
        Ok(token.to_string())
    }

    async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError> {
        let tokens: HashSet<_> = tokens.iter().filter_map(|text| Token::parse(text)).collect();
        self.tenure()?.state.lock().tokens.holds.unpin(|token, _| tokens.contains(&token));
        Ok(())
    }

    async fn spend_first_scroll_id(
        &self,
        request: SpendFirstScrollId,
    ) -> Result<bool, DatabaseError> {
        Ok(self.tenure()?.state.lock().tokens.holds.spend_first_scroll_id(request)?)
    }

    async fn list_pins(&self) -> Result<Vec<PinStatus>, DatabaseError> {
        Ok(self.tenure()?.state.lock().tokens.holds.pins())
    }

    async fn pin_tokens(&self) -> Result<Vec<Token>, DatabaseError> {
        Ok(self.tenure()?.state.lock().tokens.holds.pin_tokens())
    }

    async fn release_pin(&self, id: u64) -> Result<(), DatabaseError> {
        self.tenure()?.state.lock().tokens.holds.unpin(|_, pin| pin == id);
        Ok(())
    }

    async fn renew(&self, lease: HorizonLease) -> Result<LeaseReply, DatabaseError> {
        let tenure = self.tenure()?;
        tenure.leases.renew(lease, Instant::now());
        let state = tenure.state.lock();
        Ok(LeaseReply { present: state.settled(), cleanup: state.cleanup_status(&self.feed) })
    }

    async fn time_zone(&self, name: &str) -> Result<Option<Vec<u8>>, DatabaseError> {
        // Upkeep waits behind them, and any client can name hundreds of zones.
        static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let _turn = TURN.lock().await;
        crate::time_zones::read(&self.tenure()?.shared_session, name).await.map_err(|error| {
            let reason = format!("the database's time zone {name} cannot be read: {error}");
            snapdex_schema::ErrorKind::Unavailable.because(reason).into()
        })
    }

    async fn settle_horizon(&self) -> Result<Position, DatabaseError> {
        let tenure = self.tenure()?;
        tenure.catch_up(Vec::new()).await?;
        let last_change = tenure.state.lock().last_change;
        tenure.leases.reach(last_change).await;
        // The round that is under way may have begun too early.
        let mut rounds = tenure.horizon_rounds.subscribe();
        let awaited = *rounds.borrow() + 2;
        let settled = async { rounds.wait_for(|&round| round >= awaited).await.is_ok() };
        tenure.ended.run_until_cancelled(settled).await.ok_or(Ended)?;
        Ok(self.feed.head())
    }

    async fn set_cleanup(&self, automatic: bool) -> Result<(), DatabaseError> {
        Ok(self.tenure()?.commit(Step::SetCleanup { automatic }).await?)
    }

    /// PostgreSQL's own rows are `VACUUM`'s business.
    async fn clean_up(&self, _: Position) -> CleanupProgress {
        CleanupProgress::DONE
    }

    async fn trim_feed(&self, trim: FeedTrim) {
        if let Ok(tenure) = self.tenure() {
            tenure.state.lock().trimmed =
                trim.retained.values().copied().fold(trim.through, Ord::min);
            self.feed.trim(trim);
        }
    }

    async fn fail_build(&self, generation: Generation) {
        self.retire(generation, Retirement::BuildFailed).await;
    }

    async fn mark_stale(&self, generation: Generation) {
        self.retire(generation, Retirement::Failed).await;
    }

    async fn indexes_to_rebuild(&self) -> Vec<String> {
        let Ok(tenure) = self.tenure() else { return Vec::new() };
        let generations = &tenure.state.lock().generations;
        let failed = generations.failures.values().filter(|row| generations.needs_build(row));
        failed.map(|row| row.name.clone()).collect()
    }

    async fn rebuild(&self, index: &str) -> Result<(), String> {
        let tenure = self.tenure().map_err(|ended| ended.to_string())?;
        let failures = tenure.state.lock().generations.failures.clone();
        for row in failures.into_values().filter(|row| row.name == index) {
            build::build(&tenure, row).await.map_err(|error| backfill::without_rows(&error))?;
        }
        Ok(())
    }

    async fn sync_key_tables(&self, member: &NodeDiscovery) -> Result<(), String> {
        let tenure = self.tenure().map_err(|ended| ended.to_string())?;
        let synced = tenure.key_table.sync(&tenure.server, member).await;
        synced.map_err(|error| format!("cannot use snapdex.keys: {error:#}"))
    }

    async fn describe(&self) -> StoreReport {
        let standing = self.standing.lock();
        let Some(tenure) = &standing.tenure else {
            let outage = self.outage(standing.problem.as_deref());
            return StoreReport { outage, ..lone_store_report(self.me, None) };
        };
        let state = &*tenure.state.lock();
        let State { latest, generations, .. } = state;
        let table = |row: &crate::catalogue::CatalogueRow| IndexedTable {
            index: row.name.clone(),
            database: standing.database.clone(),
            oid: row.table,
        };
        // Searches may wait for a build, but health must not count it.
        let mut present = state.present().ok().map(|grant| grant.snapshot);
        for entry in present.iter_mut().flat_map(|it| Arc::make_mut(&mut it.indexes)) {
            if !generations.is_serving(entry.generation) {
                entry.generation = NO_GENERATION;
            }
        }
        StoreReport {
            tables: latest.catalogue.0.iter().map(table).collect(),
            present,
            snapshots: oldest_snapshots(state.open_snapshots()),
            cleanup: Some(state.cleanup_status(&self.feed)),
            builds: tenure.link.builds(),
            rebuilds: generations
                .first_attempts(&latest.catalogue)
                .chain(tenure.link.rebuilds())
                .collect(),
            outage: tenure.other_hosts.outage(latest),
            warnings: generations
                .waits(&latest.catalogue)
                .chain(state.warning.clone())
                .chain(standing.unfit_standbys.clone())
                .collect(),
            ..lone_store_report(self.me, Some(standing.last_incarnation))
        }
    }
}

#[async_trait]
impl Server for Connector {
    async fn folder(&self) -> Option<FolderId> {
        self.standing.lock().folder
    }

    async fn mark(&self) -> Option<Floor> {
        let mut claiming = self.claiming.lock().await;
        // If this is cancelled or fails, the log is dropped, and with it the lock.
        let mut log = claiming.take()?;
        let floor = log.push_nonce();
        log.write(&self.feed, None).await.ok()?;
        *claiming = Some(log);
        Some(floor)
    }

    async fn floor(&self) -> Option<Floor> {
        match self.tenure() {
            Ok(tenure) => tenure.state.lock().echo.map(|echo| echo.floor),
            Err(Ended) => self.standing.lock().standby_floor,
        }
    }

    async fn contains(&self, floor: Floor) -> Option<bool> {
        match self.tenure() {
            Ok(tenure) => Some(tenure.state.lock().history.contains(floor)),
            Err(Ended) => Some(self.claiming.lock().await.as_ref()?.history().contains(floor)),
        }
    }

    fn last_incarnation(&self) -> Incarnation {
        self.standing.lock().last_incarnation
    }
}
