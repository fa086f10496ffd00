//! Holds back, and then refuses, the rows for which a shard's disks have no room.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use snapdex_protocol::disk_shortage::RefusedRows;
use tokio::sync::watch;
use tokio::time::Instant;

/// Rows wait for this long after a shortage has begun, since nodes that run short first free what they
/// can. From then on they are refused at once.
const PATIENCE: Duration = Duration::from_secs(6);
/// A stream may be sent this much before the nodes have reported, and in any round without a shortage.
const MIN_BULK_BYTES: u64 = 64 << 10;

/// What [`disk_admission`](crate::disk_admission) last decided for one stream.
pub struct DiskGate {
    round: watch::Sender<Round>,
    /// The bulk work that has been queued in this round.
    spent_bytes: AtomicU64,
}

struct Round {
    bulk_bytes: u64,
    /// Since when there has been no room for bulk work, and none for any row.
    short_since: Option<Instant>,
    low_since: Option<Instant>,
    /// The names of the nodes that have no room.
    nodes: String,
}

impl Default for DiskGate {
    fn default() -> Self {
        let round = Round {
            bulk_bytes: MIN_BULK_BYTES,
            short_since: None,
            low_since: None,
            nodes: String::new(),
        };
        DiskGate { round: watch::Sender::new(round), spent_bytes: AtomicU64::new(0) }
    }
}

impl Round {
    fn closed_since(&self, is_bulk: bool) -> Option<Instant> {
        if is_bulk { self.short_since } else { self.low_since }
    }

    fn refuses(&self, is_bulk: bool) -> bool {
        self.closed_since(is_bulk).is_some_and(|since| since.elapsed() >= PATIENCE)
    }
}

impl DiskGate {
    /// Begins a round. A shortage comes with the names of its nodes.
    pub fn set(&self, bulk_bytes: u64, shortage: Option<(RefusedRows, String)>) {
        let (refused, nodes) = shortage.unzip();
        let since = |rows, earlier: Option<Instant>| {
            (refused >= Some(rows)).then(|| earlier.unwrap_or_else(Instant::now))
        };
        self.spent_bytes.store(0, Relaxed);
        self.round.send_modify(|round| {
            *round = Round {
                bulk_bytes: bulk_bytes.max(MIN_BULK_BYTES),
                short_since: since(RefusedRows::Bulk, round.short_since),
                low_since: since(RefusedRows::All, round.low_since),
                nodes: nodes.unwrap_or_default(),
            }
        });
    }

    /// How much bulk work may be queued in a round, and how much may be on its way at once.
    pub fn bulk_bytes(&self) -> u64 {
        self.round.borrow().bulk_bytes
    }

    /// Counts bulk work that has been queued.
    pub fn spend(&self, bytes: usize) {
        self.spent_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Whether any bulk work has been queued in this round.
    pub fn is_in_use(&self) -> bool {
        self.spent_bytes.load(Relaxed) > 0
    }

    /// Whether a row may pass now.
    pub fn is_open(&self, is_bulk: bool) -> bool {
        self.admits(&self.round.borrow(), is_bulk)
    }

    /// Waits until a row may pass.
    pub async fn opened(&self, is_bulk: bool) {
        let _ = self.round.subscribe().wait_for(|round| self.admits(round, is_bulk)).await;
    }

    fn admits(&self, round: &Round, is_bulk: bool) -> bool {
        round.closed_since(is_bulk).is_none()
            && (!is_bulk || self.spent_bytes.load(Relaxed) < round.bulk_bytes)
    }

    /// Whether even the rows of small transactions are refused.
    pub fn refuses_all(&self) -> bool {
        self.round.borrow().refuses(false)
    }

    /// Waits until a row must be refused, and says why.
    pub async fn refusal(&self, is_bulk: bool) -> String {
        let mut rounds = self.round.subscribe();
        let round = rounds.wait_for(|round| round.refuses(is_bulk)).await;
        let round = round.expect("the gate owns the sender");
        let rows =
            if round.low_since.is_some() { "new rows" } else { "a build or a large transaction" };
        format!(
            "has no disk space for {rows} on {}; make room there, add a node, delete rows, release \
             pins or drop an index",
            round.nodes
        )
    }
}
