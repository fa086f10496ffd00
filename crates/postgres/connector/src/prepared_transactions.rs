//! Holding a search back while [another host](crate::hosts::OtherHosts) may have committed a prepared transaction.

use std::time::Duration;

use snapdex_protocol::to_database::DatabaseError;
use tokio::time::sleep;

use crate::probe::Probe;
use crate::tenure::{Ended, Tenure};

/// How long a search waits for prepared transactions while a host is silent.
const PREPARED_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Tenure {
    /// Fails if a successor may have committed one of the transactions that `probe` found prepared,
    /// and the latest snapshot lacks it.
    pub async fn settle_prepared(&self, probe: &Probe) -> Result<(), DatabaseError> {
        let hosts = &self.other_hosts;
        if probe.prepared.is_empty() || !hosts.may_take_over_unnoticed() {
            return Ok(());
        }
        let mut in_doubt = probe.prepared.clone();
        let ending = async {
            while !in_doubt.is_empty() {
                sleep(POLL_INTERVAL).await;
                let later = self.probe(Vec::new()).await?;
                in_doubt.retain(|it| later.prepared.contains(it));
            }
            Ok::<_, Ended>(())
        };
        let asking = async {
            hosts.possible_successor().await?;
            sleep(PREPARED_TIMEOUT).await;
            hosts.possible_successor().await
        };
        let doubted = tokio::select! {
            ended = ending => {
                ended?;
                // The probe that found them gone took its snapshot before it looked.
                self.catch_up(Vec::new()).await?;
                None
            }
            doubted = asking => doubted,
        };
        let Some(host) = doubted else { return Ok(()) };
        Err(hosts.refuse(in_doubt, &host).into())
    }
}
