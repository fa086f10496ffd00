//! Taking the database's lock and the cluster's epoch, after which a promoted server takes writes.
//!
//! The application waits for all of this, so nothing that only searches need belongs here.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use snapdex_link::Role;
use snapdex_protocol::record::{Epoch, Standing};
use tokio::time::{sleep, timeout};

use super::Supervisor;
use crate::hosts::OtherHosts;
use crate::installation::{Installation, LockedServer};
use crate::log::{self, Log};
use crate::login::{Server, Session};
use crate::timeline;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A connector that is not enrolled keeps the lock for this long, and then lets another try.
const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The session with the lock is idle meanwhile, which it may be for 10 s.
const DEPOSITION_TIMEOUT: Duration = Duration::from_secs(4);

/// A server whose lock and epoch this connector holds, and whose timeline it has accepted.
pub struct Claimed {
    pub server: LockedServer,
    pub installation: Installation,
    pub log: Log,
    pub epoch: Epoch,
}

impl Supervisor {
    pub(super) async fn take_over(
        &self,
        server: &Server,
        session: Session,
        other_hosts: &OtherHosts,
    ) -> Result<Claimed> {
        let server = self.await_lock(server, &session).await?;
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
        let (log, epoch) = self.claim(log, other_hosts).await?;
        timeline::accept(&log.session).await?;
        Ok(Claimed { server, installation, log, epoch })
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
}
