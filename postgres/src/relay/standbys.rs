//! What the relay does for its standbys: it gives each a checkpoint of the feed to begin from, and takes
//! their reports.

use std::sync::Arc;
use std::time::{Duration, Instant};

use snapdex_link::Database;
use snapdex_mvcc::Position;
use snapdex_protocol::Router;
use snapdex_protocol::failover::ReplicationStatus;
use snapdex_relay::standbys::StandbyFeedback;

use super::Relay;
use super::checkpoint_file::{GetSavedFeed, SavedFeed};
use super::main_thread::MainThread;
use crate::pg::replication::{self, StreamingStandby};
use crate::pg::wal;

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Relay {
    pub(super) fn standby_routes(self: &Arc<Self>, router: Router) -> Router {
        router.request_with(self, Relay::save_feed).request_with(self, Relay::take_feedback)
    }

    async fn save_feed(self: Arc<Self>, _: GetSavedFeed) -> Option<SavedFeed> {
        self.is_leading().then_some(())?;
        self.ask(|main_thread| main_thread.log.checkpoint().ok()).await
    }

    async fn take_feedback(self: Arc<Self>, mut feedback: StandbyFeedback) -> Option<u64> {
        self.is_leading().then_some(())?;
        // The round first reads all the WAL that the standby can have.
        self.ask(move |main_thread| {
            feedback.feed.take_if(|feed| !main_thread.log.feed.contains(feed.cursor));
            let end = wal::end().0;
            main_thread.standbys.record(feedback, end, Instant::now());
            Some(end)
        })
        .await
    }

    /// The addresses of the standbys that are enrolled, and not absent.
    pub(super) fn enrolled(&self) -> Vec<String> {
        let map = self.claimant.discovery().map.get();
        let seats = map.record.standbys.iter().filter(|it| it.may_claim()).flat_map(|it| &it.seats);
        seats.map(|seat| seat.member.address.clone()).collect()
    }

    /// Waits briefly until the standbys that are running need nothing before `position`.
    pub(super) async fn await_standbys(&self, position: Position) {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let is_held = move |main_thread: &mut MainThread| {
            let mut feeds = main_thread.standbys.live(Instant::now()).flat_map(|it| &it.feed);
            feeds.any(|feed| feed.needs.position() < position)
        };
        while Instant::now() < deadline && self.ask(is_held).await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl MainThread {
    pub fn replication_status(&self) -> ReplicationStatus {
        let horizon = &self.log.wal_state.horizon;
        ReplicationStatus {
            standbys: self.standbys.status(&self.relay.enrolled(), horizon, Instant::now()),
            last_failover: self.relay.promotion.lock().as_ref().map(|it| it.report.clone()),
        }
    }

    /// Names each standby that streams from this server or from an enrolled standby, and is not enrolled
    /// itself. Its promotion would not depose this server, so it would take no indexed write.
    pub fn unenrolled_standbys(&self) -> Vec<String> {
        let enrolled = self.relay.enrolled();
        let reports = self.standbys.live(Instant::now());
        let reports: Vec<_> =
            reports.filter(|it| it.is_enrolled && enrolled.contains(&it.address)).collect();
        let own =
            replication::streaming_standbys().into_iter().map(|StreamingStandby { pid, host }| {
                let host = host.map_or("this machine".into(), |host| host.to_string());
                (pid, format!("the standby at {host} (pid {pid} in pg_stat_replication)"))
            });
        let cascading = reports.iter().flat_map(|StandbyFeedback { address, senders, .. }| {
            let describe =
                move |pid| format!("a standby of {address} (pid {pid} in its pg_stat_replication)");
            senders.iter().map(move |&pid| (pid, describe(pid)))
        });
        // Each enrolled standby accounts for one WAL sender.
        let mut senders: Vec<_> = cascading.chain(own).collect();
        for upstream in reports.iter().filter_map(|report| report.upstream) {
            senders.extract_if(.., |(pid, _)| *pid == upstream).next();
        }
        let warn = |(_, which)| {
            format!(
                "{which} is not enrolled, so searches would not follow its promotion; give it the \
                 extension, the secret and its own address in snapdex.store, and restart it"
            )
        };
        senders.into_iter().map(warn).collect()
    }
}
