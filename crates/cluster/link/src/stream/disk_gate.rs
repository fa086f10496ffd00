//! Holds back, and then refuses, the rows for which a shard's disks have no room.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use snapdex_protocol::disk_shortage::RefusedRows;
use tokio::sync::watch;
use tokio::time::Instant;

/// Rows wait for this long after a shortage has begun, since nodes that run short first free what they
/// can. From then on they wait only for the next round.
const PATIENCE: Duration = Duration::from_secs(6);
/// The same for a row whose refusal costs its index.
const COSTLY_PATIENCE: Duration = Duration::from_secs(60);
/// A stream may be sent this much before the nodes have reported, and in any round without a shortage.
const MIN_BULK_BYTES: u64 = 64 << 10;

/// What [`disk_admission`](crate::disk_admission) last decided for one stream.
pub struct DiskGate {
    round: watch::Sender<Round>,
    /// The bulk work that has been queued in this round.
    spent_bytes: AtomicU64,
    /// The rows of this round whose refusal would have cost their index.
    costly_bytes: AtomicU64,
}

/// What a shard has left for the rows whose refusal costs their index. Those may use part of the reserve.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LastRoom {
    /// Not even deletions fit.
    Nothing,
    OnlyDeletions,
    /// So much may be queued in a round.
    Bytes(u64),
}

struct Round {
    /// When the nodes were asked.
    polled_at: Instant,
    bulk_bytes: u64,
    /// Since when there has been no room for bulk work, and none for any row.
    short_since: Option<Instant>,
    low_since: Option<Instant>,
    last_room: LastRoom,
    /// Since when that has held no rows, and has not changed.
    exhausted_since: Option<Instant>,
    /// The names of the nodes that have no room.
    nodes: String,
}

impl Default for DiskGate {
    fn default() -> Self {
        let round = Round {
            polled_at: Instant::now(),
            bulk_bytes: MIN_BULK_BYTES,
            short_since: None,
            low_since: None,
            last_room: LastRoom::Bytes(MIN_BULK_BYTES),
            exhausted_since: None,
            nodes: String::new(),
        };
        DiskGate {
            round: watch::Sender::new(round),
            spent_bytes: AtomicU64::new(0),
            costly_bytes: AtomicU64::new(0),
        }
    }
}

impl Round {
    fn closed_since(&self, is_bulk: bool) -> Option<Instant> {
        if is_bulk { self.short_since } else { self.low_since }
    }

    fn refuses(&self, is_bulk: bool) -> bool {
        self.closed_since(is_bulk).is_some_and(|since| since.elapsed() >= PATIENCE)
    }

    fn last_bytes(&self) -> u64 {
        match self.last_room {
            LastRoom::Bytes(bytes) => bytes.max(MIN_BULK_BYTES),
            LastRoom::Nothing | LastRoom::OnlyDeletions => 0,
        }
    }

    /// Losing an index is worth it only if that lets later deletions through, or if its own large
    /// transaction may be what has filled the disks.
    fn refuses_costly(&self, is_bulk: bool) -> bool {
        (is_bulk || self.last_room == LastRoom::OnlyDeletions)
            && self.exhausted_since.is_some_and(|since| since.elapsed() >= COSTLY_PATIENCE)
    }

    fn reason(&self) -> String {
        let rows =
            if self.low_since.is_some() { "new rows" } else { "a build or a large transaction" };
        format!(
            "has no disk space for {rows} on {}; make room there, add a node, delete rows, release \
             pins or drop an index",
            self.nodes
        )
    }
}

impl DiskGate {
    /// Begins a round. A shortage comes with the names of its nodes.
    pub fn set(
        &self,
        polled_at: Instant,
        bulk_bytes: u64,
        last_room: LastRoom,
        shortage: Option<(RefusedRows, String)>,
    ) {
        let (refused, nodes) = shortage.unzip();
        let since = |rows, earlier: Option<Instant>| {
            (refused >= Some(rows)).then(|| earlier.unwrap_or_else(Instant::now))
        };
        self.spent_bytes.store(0, Relaxed);
        self.costly_bytes.store(0, Relaxed);
        self.round.send_modify(|round| {
            let unchanged_since = round.exhausted_since.filter(|_| round.last_room == last_room);
            *round = Round {
                polled_at,
                bulk_bytes: bulk_bytes.max(MIN_BULK_BYTES),
                short_since: since(RefusedRows::Bulk, round.short_since),
                low_since: since(RefusedRows::All, round.low_since),
                last_room,
                exhausted_since: (last_room <= LastRoom::OnlyDeletions)
                    .then(|| unchanged_since.unwrap_or_else(Instant::now)),
                nodes: nodes.unwrap_or_default(),
            }
        });
    }

    /// Admits everything, until the next round.
    pub fn open_wide(&self) {
        self.set(Instant::now(), u64::MAX, LastRoom::Bytes(u64::MAX), None);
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

    /// How much may be queued in a round of the rows whose refusal costs their index.
    pub fn last_bytes(&self) -> u64 {
        self.round.borrow().last_bytes()
    }

    /// Counts such a row.
    pub fn spend_costly(&self, bytes: usize) {
        self.costly_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Waits until such a row may pass, or must be refused.
    pub async fn admit_costly(&self, is_bulk: bool) -> Result<(), String> {
        let admits = |round: &Round| {
            self.admits(round, is_bulk) || self.costly_bytes.load(Relaxed) < round.last_bytes()
        };
        let mut rounds = self.round.subscribe();
        let round = rounds.wait_for(|round| admits(round) || round.refuses_costly(is_bulk)).await;
        let round = round.expect("the gate owns the sender");
        if round.refuses_costly(is_bulk) { Err(round.reason()) } else { Ok(()) }
    }

    /// Whether even the rows of small transactions are refused.
    pub fn refuses_all(&self) -> bool {
        self.round.borrow().refuses(false)
    }

    /// Waits until a row must be refused, and says why. Reports from before it `arrived` do not count,
    /// since its writer may have seen already that there is room again.
    pub async fn refusal(&self, is_bulk: bool, arrived: Instant) -> String {
        let mut rounds = self.round.subscribe();
        let round =
            rounds.wait_for(|round| round.polled_at >= arrived && round.refuses(is_bulk)).await;
        round.expect("the gate owns the sender").reason()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Whether a small and a large transaction pass after so long with `room`, unless they wait.
    async fn passes(gate: &DiskGate, room: LastRoom, seconds: u64) -> [Option<bool>; 2] {
        gate.set(Instant::now(), 0, room, Some((RefusedRows::All, "a".into())));
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        [false, true].map(|is_bulk| gate.admit_costly(is_bulk).now_or_never().map(|it| it.is_ok()))
    }

    #[tokio::test(start_paused = true)]
    async fn a_row_is_refused_only_by_reports_from_after_it_arrived() {
        let gate = DiskGate::default();
        passes(&gate, LastRoom::Nothing, 100).await;
        let arrived = Instant::now();
        assert!(gate.refusal(false, arrived).now_or_never().is_none());
        passes(&gate, LastRoom::Nothing, 0).await;
        assert!(gate.refusal(false, arrived).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_row_costs_its_index_only_after_a_minute_and_only_if_that_can_help() {
        let gate = DiskGate::default();
        assert_eq!(passes(&gate, LastRoom::Bytes(0), 100).await, [Some(true); 2]);
        assert_eq!(passes(&gate, LastRoom::Nothing, 100).await, [None, Some(false)]);
        assert_eq!(passes(&gate, LastRoom::OnlyDeletions, 59).await, [None; 2]);
        assert_eq!(passes(&gate, LastRoom::OnlyDeletions, 1).await, [Some(false); 2]);
        assert_eq!(passes(&gate, LastRoom::Bytes(0), 0).await, [Some(true); 2]);
        gate.spend_costly(MIN_BULK_BYTES as usize);
        assert!(gate.admit_costly(false).now_or_never().is_none());
    }
}
