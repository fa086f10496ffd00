//! The record of this server's promotion, and of what that cost.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Incarnation;
use snapdex_protocol::failover::FailoverReport;
use snapdex_protocol::state_file;
use tokio::task::block_in_place;

use super::Relay;

/// It exists from the first relay after a promotion until the server is a standby again.
const FILE: &str = "snapdex/promotion";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The replicas are asked for this long.
const COUNT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Promotion {
    /// The first incarnation after it, once that has begun.
    pub incarnation: Option<Incarnation>,
    pub report: FailoverReport,
    /// Whether the replicas have been asked.
    is_counted: bool,
}

impl Promotion {
    /// A damaged file counts as none, which can cost a rebuild.
    pub fn read() -> Option<Promotion> {
        state_file::read(Path::new(FILE)).ok().flatten()
    }

    /// The promotion, if no incarnation has begun since.
    pub fn pending() -> Option<Promotion> {
        Promotion::read().filter(|promotion| promotion.incarnation.is_none())
    }

    /// Durably notes a promotion, and why its feed was lost, if it was.
    pub fn begin(lost_feed: Option<&str>) -> io::Result<()> {
        let mut promotion = Promotion::default();
        promotion.report.rebuild_reasons.extend(lost_feed.map(|why| format!("every index: {why}")));
        promotion.is_counted = lost_feed.is_some();
        promotion.save()
    }

    pub fn save(&self) -> io::Result<()> {
        state_file::write(Path::new(FILE), self)
    }

    pub fn forget() {
        _ = fs::remove_file(FILE);
    }
}

/// Asks the replicas what the promotion lost, unless an earlier relay has.
pub async fn count_lost_commits(relay: Arc<Relay>) -> Option<()> {
    let mut promotion = relay.promotion.lock().clone().filter(|it| !it.is_counted)?;
    let mut counter = relay.link.get()?.count_lost_commits(promotion.incarnation?);
    let began = Instant::now();
    while !promotion.is_counted {
        tokio::time::sleep(POLL_INTERVAL).await;
        let report = counter.poll(&relay.claimant).await;
        promotion.is_counted = counter.is_finished || began.elapsed() >= COUNT_TIMEOUT;
        // Nodes that have restarted may know less than an earlier relay had learnt.
        let is_news =
            report != promotion.report && report.is_complete >= promotion.report.is_complete;
        if is_news {
            promotion.report = report;
        }
        if is_news || promotion.is_counted {
            *relay.promotion.lock() = Some(promotion.clone());
            block_in_place(|| promotion.save()).unwrap_or_else(|error| tracing::warn!("{error}"));
        }
    }
    tracing::warn!("{}", promotion.report);
    Some(())
}
