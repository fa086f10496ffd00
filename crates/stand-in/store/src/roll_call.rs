//! Gives the nodes time to show their bookmarks, before a store that has just started takes commits.
//!
//! The store may have been rolled back, and a commit that is made on top of that can no longer be
//! merged with those that were lost. But the database must not depend on the nodes, so the wait is short.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::Duration;

use snapdex_protocol::MemberId;
use snapdex_protocol::discovery::NodeDiscovery;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

const TIMEOUT: Duration = Duration::from_secs(5);

/// The nodes whose bookmarks this process has checked.
pub struct RollCall {
    discovery: NodeDiscovery,
    checked: watch::Sender<BTreeSet<MemberId>>,
    deadline: OnceLock<Instant>,
}

impl RollCall {
    pub fn new(discovery: NodeDiscovery) -> RollCall {
        RollCall { discovery, checked: watch::Sender::default(), deadline: OnceLock::new() }
    }

    /// Starts the clock, unless it runs already. The nodes can answer once the stores have a leader.
    pub fn begin(&self) -> Instant {
        *self.deadline.get_or_init(|| Instant::now() + TIMEOUT)
    }

    pub fn note_checked(&self, node: MemberId) {
        self.checked.send_if_modified(|checked| checked.insert(node));
    }

    /// Waits until the time is up, or at least half of the nodes have been checked. They include one
    /// of any majority that has saved a bookmark.
    pub async fn wait(&self) {
        let is_enough = |checked: &BTreeSet<MemberId>| {
            let nodes = self.discovery.cluster().nodes;
            2 * nodes.iter().filter(|node| checked.contains(&node.id())).count() >= nodes.len()
        };
        let _ = timeout_at(self.begin(), self.checked.subscribe().wait_for(is_enough)).await;
    }
}
