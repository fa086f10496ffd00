//! Refuses the rows and the replicas that the smallest node has no memory for.
//!
//! A replica must apply whatever is in its log, and indexes a row in one step. So a row that would
//! take a node past its limit, and do so again after each restart, can only be refused here.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use snapdex_schema::{Document, ErrorKind, IndexDefinition, Result, Row};
use tokio::sync::watch;
use tokio::time::timeout;

/// A shard's leader holds each batch until it is durable, and one node may lead every shard. So
/// one writer or build may have only one part in this many of its memory on the way.
const IN_FLIGHT_DIVISOR: usize = 16;
const ORDINARY_BYTES_PER_BYTE: usize = 8;
/// No node has less, so this is assumed until one has reported.
const ASSUMED_BYTES: usize = 256 << 20;
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// The `--memory` of the smallest node. Clones refer to the same.
#[derive(Clone)]
pub struct NodeMemory {
    bytes: Arc<AtomicUsize>,
    is_reported: watch::Sender<bool>,
}

/// The limit that this puts on the rows of one index.
#[derive(Clone)]
pub struct RowLimit {
    pub memory: NodeMemory,
    definition: Arc<IndexDefinition>,
    /// Finding it compiles the index's analysers, which no takeover should wait for.
    max_bytes_per_byte: Arc<OnceLock<usize>>,
}

impl NodeMemory {
    pub fn unknown() -> NodeMemory {
        NodeMemory { bytes: Arc::new(ASSUMED_BYTES.into()), is_reported: watch::Sender::new(false) }
    }

    /// Takes the limits of the nodes that have answered a poll, if any have.
    pub fn follow_nodes(&self, limits_bytes: impl Iterator<Item = u64>) {
        if let Some(least) = limits_bytes.min() {
            self.bytes.store(least as usize, Relaxed);
            self.is_reported.send_replace(true);
        }
    }

    /// Waits until a node has reported. Nothing may be refused for lack of memory before that.
    pub async fn reported(&self) -> Result<()> {
        match timeout(REPORT_TIMEOUT, self.is_reported.subscribe().wait_for(|it| *it)).await {
            Ok(_) => Ok(()),
            Err(_) => Err(ErrorKind::Unavailable
                .because("no search node answers; run `snapdex status` to see which are down")),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// Whoever has sent this much must wait until it is durable.
    pub fn in_flight_bytes(&self) -> usize {
        self.bytes() / IN_FLIGHT_DIVISOR
    }
}

impl RowLimit {
    pub fn new(memory: NodeMemory, definition: Arc<IndexDefinition>) -> RowLimit {
        RowLimit { memory, definition, max_bytes_per_byte: Arc::default() }
    }

    /// Whether every row of this size is within the limit, whatever it holds.
    pub fn admits_any_of(&self, size_bytes: usize) -> bool {
        let find = || self.definition.mapping.max_indexing_bytes_per_byte();
        size_bytes.saturating_mul(*self.max_bytes_per_byte.get_or_init(find)) <= self.bytes()
    }

    /// Returns how many bytes of ordinary rows take as long to index, if the row is a large one.
    pub async fn admit(&self, row: &Row) -> Result<usize> {
        if self.admits_any_of(row.size_bytes()) {
            return Ok(0);
        }
        // It is boxed so that the futures of ordinary rows stay small.
        Box::pin(self.memory.reported()).await?;
        if self.admits_any_of(row.size_bytes()) {
            return Ok(0);
        }
        let mapping = &self.definition.mapping;
        let of_view = mapping.joins.as_ref().and_then(|joins| joins.document_of_one_row(row));
        let document = of_view.as_ref().map_or(row, |(_, document)| document);
        let bytes = Document::new(mapping, document).indexing_bytes(self.bytes());
        if bytes <= self.bytes() {
            return Ok(bytes / ORDINARY_BYTES_PER_BYTE);
        }
        let subject = match &of_view {
            Some((table, _)) => format!("a row of [{table}] in"),
            None => format!("row {} of", mapping.key.print(&row.key)),
        };
        Err(ErrorKind::Overloaded.because(format!(
            "{subject} [{}] would take over {} MiB to index, which is half of the smallest \
             search node's memory; give it less text or fewer n-grams, or raise --memory on every node",
            self.definition.name,
            self.bytes() >> 20
        )))
    }

    fn bytes(&self) -> usize {
        Document::max_indexing_bytes(self.memory.bytes())
    }
}
