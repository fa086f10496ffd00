//! One tenure after another: take the primary's lock, claim the epoch, follow the slot.
//!
//! Any failure ends the tenure, and so does a later primary. The next begins again from the log.

mod claiming;
mod incarnation;
mod serving;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use snapdex_link::Claimant;
use snapdex_protocol::Network;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::check;
use crate::database::Connector;
use crate::hosts::{Identity, OtherHosts, Primary};
use crate::replication::ServerError;
use crate::spare_definitions::SpareDefinitions;
use crate::stuck_slot::DecodingFailures;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Supervisor {
    pub connector: Arc<Connector>,
    pub claimant: Claimant,
    pub network: Network,
    pub search_address: Option<String>,
    pub is_old_primary_fenced: bool,
    pub spare: SpareDefinitions,
}

impl Supervisor {
    /// It never returns.
    pub async fn run(self) {
        let hosts = &self.connector.hosts;
        let mut failures = DecodingFailures::default();
        let mut tasks = JoinSet::new();
        let mut next_place = 0;
        loop {
            let primary = match hosts.primary(next_place, RETRY_PAUSE).await {
                Ok(primary) => primary,
                Err(error) => {
                    self.report(&error);
                    continue;
                }
            };
            let error = tokio::select! {
                Err(error) = self.follow(&primary, &mut failures, &mut tasks) => error,
                promoted = hosts.promotion(&primary) => promoted.into(),
            };
            let has_served = self.let_go(&mut tasks).await;
            self.report(&error);
            // Of two primaries, only one may have the cluster's history.
            next_place = primary.place + usize::from(!has_served);
            _ = timeout(RETRY_PAUSE, hosts.promotion(&primary)).await;
        }
    }

    async fn follow(
        &self,
        primary: &Primary,
        failures: &mut DecodingFailures,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<Infallible> {
        let Primary { server, .. } = primary;
        let session = server.connect().await?;
        let identity = Identity::read(&session).await?;
        ensure!(
            identity.is_same_server(primary.identity),
            "{} has just been restarted, or has come to mean another server",
            server.address()
        );
        check::expect_own_schema(&session).await?;
        // Nothing is installed on a server that could not be searched. But the writers of a promoted one
        // are waiting, and must go on whether or not it can.
        if !identity.is_fenced() {
            check::expect_searchable(server, &session).await?;
        }
        let hosts = self.connector.hosts.clone();
        let other_hosts = OtherHosts::new(hosts, primary.clone(), self.is_old_primary_fenced);
        let mut claimed = self.take_over(server, session, &other_hosts).await?;
        if identity.is_fenced() {
            check::expect_searchable(server, &claimed.log.session).await?;
        }

        let slot = self.begin_incarnation(&mut claimed.log, claimed.epoch, failures).await?;
        let from = claimed.log.state.decoded;
        let outcome = self.serve(claimed, slot, other_hosts, tasks).await;
        outcome.inspect_err(|error| failures.record(from, error))
    }

    /// Gives up whatever [`follow`](Self::follow) had got, and returns whether that was a tenure.
    async fn let_go(&self, tasks: &mut JoinSet<Result<()>>) -> bool {
        let tenure = {
            let mut standing = self.connector.standing.lock();
            standing.creating_slot = None;
            standing.tenure.take()
        };
        if let Some(tenure) = &tenure {
            tenure.ended.cancel();
            tenure.link.stop();
        }
        // None of them may touch the feed once the log is opened again.
        tasks.shutdown().await;
        self.claimant.resign();
        *self.connector.claiming.lock().await = None;
        self.connector.standing.lock().folder = None;
        tenure.is_some()
    }

    fn report(&self, error: &anyhow::Error) {
        let text = format!("{error:#}");
        // Health shows this to anybody, and an error in decoding may quote a row.
        let problem = match error.downcast_ref() {
            Some(ServerError { sqlstate, .. }) => format!(
                "the server has ended the replication with the error {sqlstate}; see the \
                 connector's log"
            ),
            None => text.clone(),
        };
        if self.connector.standing.lock().problem.replace(problem.clone()) != Some(problem) {
            tracing::error!("{text}");
        }
    }
}
