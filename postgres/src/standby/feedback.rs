//! A standby's reports to the holder of the epoch.

use std::time::{Duration, Instant};

use snapdex_link::Claimant;
use snapdex_relay::standbys::{StandbyFeed, StandbyFeedback};
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::pg::replication;
use crate::pg::wal::{self, Lsn};
use crate::settings;

const INTERVAL: Duration = Duration::from_millis(200);
const TIMEOUT: Duration = Duration::from_secs(1);

pub struct FeedbackSender {
    runtime: Handle,
    claimant: Claimant,
    sent: Instant,
    sending: Option<JoinHandle<Option<u64>>>,
    /// Where the holder's WAL ended when it first replied.
    first_end: Option<Lsn>,
}

impl FeedbackSender {
    pub fn new(runtime: Handle, claimant: Claimant) -> FeedbackSender {
        FeedbackSender { runtime, claimant, sent: Instant::now(), sending: None, first_end: None }
    }

    /// Sends a report if one is due. It does not wait.
    pub fn send_if_due(&mut self, is_enrolled: bool, feed: impl FnOnce() -> Option<StandbyFeed>) {
        if let Some(sent) = self.sending.take_if(|it| it.is_finished()) {
            self.first_end = self.first_end.or(self.runtime.block_on(sent).ok().flatten().map(Lsn));
        }
        if self.sending.is_some() || self.sent.elapsed() < INTERVAL {
            return;
        }
        let feedback = StandbyFeedback {
            address: settings::address(),
            is_enrolled,
            replayed: wal::recovery_end().unwrap_or_default().0,
            feed: feed(),
            upstream: replication::upstream_sender(),
            senders: replication::standby_senders(),
        };
        let claimant = self.claimant.clone();
        let send = async move { claimant.call_holder(&feedback, TIMEOUT).await? };
        (self.sending, self.sent) = (Some(self.runtime.spawn(send)), Instant::now());
    }

    /// Whether this standby has replayed all that the holder had logged when the standby started.
    pub fn has_caught_up(&self) -> bool {
        self.first_end.is_some() && wal::recovery_end() >= self.first_end
    }
}
