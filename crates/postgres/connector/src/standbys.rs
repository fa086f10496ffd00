//! Keeping the listed standbys fit to take over.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::check;
use crate::database::Connector;
use crate::hosts::Sighting;
use crate::installation::SLOT_NAME;
use crate::login::{SERVER_TIMEOUT, Server, Session};

const INTERVAL: Duration = Duration::from_secs(2);

/// Tells the status what is wrong with them. It never returns.
pub async fn watch(connector: Arc<Connector>) {
    loop {
        sleep(INTERVAL).await;
        let sightings = connector.hosts.sightings();
        let faults = join_all(sightings.iter().map(async |(server, sighting)| match sighting {
            Sighting::Answered(identity, session) if !identity.is_primary() => {
                timeout(SERVER_TIMEOUT, look_after(server, session)).await.ok()?.ok()?
            }
            _ => None,
        }));
        let faults = faults.await.into_iter().flatten().collect();
        connector.standing.lock().unfit_standbys = faults;
    }
}

async fn look_after(server: &Server, session: &Session) -> Result<Option<String>> {
    // A former primary still has the slot that it served. That keeps PostgreSQL from copying the
    // present one. Where PostgreSQL copies no slots, such a slot may be another tool's copy.
    let drop_former_slot = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots s
         WHERE slot_name = {SLOT_NAME} AND NOT active AND to_jsonb(s) ->> 'synced' = 'false'
            AND current_setting('sync_replication_slots', true) = 'on' AND pg_is_in_recovery()"
    );
    if session.execute(&drop_former_slot, &[]).await? > 0 {
        tracing::info!(
            "the slot that was left on the standby {} has been dropped",
            server.address()
        );
    }
    check::standby_fault(server, session).await
}
