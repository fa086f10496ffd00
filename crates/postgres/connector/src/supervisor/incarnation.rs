//! Beginning an incarnation, on the slot that the last one left or on a new one.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use snapdex_mvcc::Incarnation;
use snapdex_protocol::record::Epoch;

use super::Supervisor;
use crate::build_record;
use crate::installation::Slot;
use crate::labels::Labels;
use crate::log::Log;
use crate::stuck_slot::DecodingFailures;

impl Supervisor {
    /// Logs the incarnation. Unless the slot still has all that follows the log, every index is first
    /// given up, and the slot is then made anew.
    pub(super) async fn begin_incarnation(
        &self,
        log: &mut Log,
        epoch: Epoch,
        failures: &DecodingFailures,
    ) -> Result<Slot> {
        let feed = &self.connector.feed;
        Slot::read(&log.session).await?.free(&log.session).await?;
        let slot = Slot::read(&log.session).await?;
        if log.is_original && log.state.decoded.is_some() {
            log.state.decoded = log.state.decoded.max(slot.resting_place(log.state.server));
        }
        let is_intact = slot.continues(log.state.server.0, log.state.decoded)
            && !failures.is_stuck_at(log.state.decoded);
        let has_moved = std::mem::replace(&mut log.state.server, slot.server) != slot.server;
        if has_moved {
            log.session.batch_execute("SELECT snapdex.doubt_open_transactions()").await?;
        }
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
            let (start, highest) = slot.create(&log.session).await?;
            self.connector.standing.lock().creating_slot = None;
            log.state.decoded = Some(start);
            log.state.highest_visible = highest;
            log.state.unseen_commits.clear();
            log.require_checkpoint();
            log.write(feed, None).await?;
        }
        Ok(slot)
    }
}
