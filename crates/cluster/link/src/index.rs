//! One generation of an index: its change streams, and the routing of rows to them.

use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use snapdex_mvcc::{Change, Generation, Incarnation, Serial, ShardId, Snapshot};
use snapdex_protocol::shard_of;
use snapdex_protocol::status::BackfillProgress;
use snapdex_protocol::to_node::Backlog;
use snapdex_schema::{Document, ErrorKind, IndexDefinition, Key, Result, Row, Value};
use tokio::time::Instant;

use crate::node_client::NodeClient;
use crate::node_memory::{NodeMemory, RowLimit};
use crate::stream::{ChangeStream, ShardReplicas};

/// The most that the mapped columns of one row may hold.
pub const MAX_ROW_BYTES: usize = 16 << 20;

/// A build stops waiting for replicas that have indexed nothing more for this long.
const MAX_INDEXING_STALL: Duration = Duration::from_secs(30);
/// A build waits for its merges for at most this many times as long as it took, since other writes may
/// keep the replicas merging for ever.
const MERGE_TIME_FACTOR: u32 = 10;

/// A handle on one generation of an index.
#[derive(Clone)]
pub struct Index {
    generation: Generation,
    definition: Arc<IndexDefinition>,
    /// The definition's `replicas`, unless the database has raised that since.
    replicas: Arc<AtomicU16>,
    streams: Arc<[Arc<ChangeStream>]>,
    /// For each shard, the serial that its backfill does not go beyond, once that is durable.
    backfill_ends: Arc<OnceLock<Vec<Serial>>>,
    progress: Arc<Mutex<BackfillProgress>>,
    pub(crate) row_limit: RowLimit,
    /// How much of the backfill may not be durable yet.
    backfill_bytes: Arc<AtomicUsize>,
    opened_at: Instant,
    readiness_awaited_since: Arc<OnceLock<Instant>>,
}

impl Index {
    pub(crate) fn new(
        generation: Generation,
        definition: Arc<IndexDefinition>,
        memory: NodeMemory,
        nodes: &NodeClient,
        incarnation: Incarnation,
    ) -> Self {
        let stream = |number| {
            let shard = ShardId { generation, number };
            let replicas =
                ShardReplicas::new(nodes.network.clone(), nodes.map.clone(), shard, incarnation);
            Arc::new(ChangeStream::new(replicas, &definition))
        };
        let streams = (0..definition.shards).map(stream).collect();
        Index {
            generation,
            streams,
            replicas: Arc::new(definition.replicas.into()),
            row_limit: RowLimit::new(memory, definition.clone()),
            definition,
            backfill_ends: Arc::default(),
            progress: Arc::default(),
            backfill_bytes: Arc::default(),
            opened_at: Instant::now(),
            readiness_awaited_since: Arc::default(),
        }
    }

    /// Records that an earlier incarnation sent the backfill.
    pub(crate) fn inherit_backfill(&self) {
        self.backfill_ends.get_or_init(|| vec![Serial(0); self.streams.len()]);
    }

    /// Where each shard's backfill ends in this incarnation's stream, if it is complete.
    pub(crate) fn backfill_ends(&self) -> Option<&[Serial]> {
        self.backfill_ends.get().map(Vec::as_slice)
    }

    /// Whether one of its shards has kept writers waiting for so long that they are refused.
    pub fn is_down(&self) -> bool {
        self.streams.iter().any(|stream| stream.is_down())
    }

    /// Has the cluster keep this many copies of each shard beyond the first, unless it keeps more.
    /// The database calls it once that has been committed, and again in each later incarnation.
    pub fn raise_replicas(&self, replicas: u16) {
        self.replicas.fetch_max(replicas, Relaxed);
    }

    pub(crate) fn replicas(&self) -> u16 {
        self.replicas.load(Relaxed)
    }

    /// The generation.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// What it indexes.
    pub fn definition(&self) -> &Arc<IndexDefinition> {
        &self.definition
    }

    /// Records how far the backfill has got, for the cluster's status.
    pub fn record_progress(&self, progress: BackfillProgress) {
        *self.progress.lock() = progress;
    }

    /// How far the backfill has got, unless it is complete.
    pub(crate) fn progress(&self) -> Option<BackfillProgress> {
        self.backfill_ends().is_none().then(|| *self.progress.lock())
    }

    /// Declares that the backfill contained every row that `snapshot` sees, and waits until that is
    /// durable. Every commit that the snapshot does not include must have gone through a
    /// [`Transaction`](crate::Transaction) of this link.
    pub async fn complete_backfill(&self, snapshot: &Snapshot) -> Result<()> {
        let complete = |stream: &Arc<ChangeStream>| {
            let serial = stream.push(Change::BackfillComplete(snapshot.clone()));
            stream.flush(serial);
            serial
        };
        let serials: Vec<_> = self.streams.iter().map(complete).collect();
        for (stream, &serial) in self.streams.iter().zip(&serials) {
            tokio::select! {
                biased;
                outcome = stream.durable(serial) => outcome?,
                refusal = stream.disk_refusal(true, Instant::now()) => return Err(refusal),
            }
        }
        self.backfill_ends.get_or_init(|| serials);
        Ok(())
    }

    /// Waits until the shards are ready to serve its completed backfill. It fails if a view's documents
    /// do not fit on the disks, which a few small rows can bring about. A call that is cancelled can be
    /// repeated, and goes on with the same limits of time.
    ///
    /// If another generation `is_serving` meanwhile and no writer waits, this one must also have been
    /// merged, so that searches cost no more when it takes over.
    pub async fn await_ready(&self, is_serving: bool) -> Result<()> {
        let began = *self.readiness_awaited_since.get_or_init(Instant::now);
        let ends = || self.streams.iter().zip(self.backfill_ends().unwrap_or_default());
        let indexed = ends().map(|(stream, &serial)| async move {
            let deadline = || began.max(stream.replicas.advanced_at()) + MAX_INDEXING_STALL;
            tokio::select! {
                biased;
                () = stream.indexed(serial, Backlog::Excess, deadline) => Ok(()),
                refusal = stream.disk_refusal(true, began) => Err(refusal),
            }
        });
        try_join_all(indexed).await?;
        if is_serving {
            let deadline = || began + (began - self.opened_at) * MERGE_TIME_FACTOR;
            join_all(ends().map(|(it, &serial)| it.indexed(serial, Backlog::None, deadline))).await;
        }
        Ok(())
    }

    /// Waits until the nodes have memory for so much more of the backfill.
    pub(crate) async fn pace_backfill(&self, bytes: usize) -> Result<()> {
        if self.backfill_bytes.load(Relaxed) >= self.row_limit.memory.in_flight_bytes() {
            let serials: Vec<_> = self.streams.iter().map(|stream| stream.flush_all()).collect();
            for (stream, serial) in self.streams.iter().zip(serials) {
                stream.durable(serial).await?;
            }
            self.backfill_bytes.store(0, Relaxed);
        }
        self.backfill_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub(crate) fn streams(&self) -> &[Arc<ChangeStream>] {
        &self.streams
    }

    /// Rejects a row that does not fit the mapping or is too large.
    pub(crate) fn admit(&self, row: &Row) -> Result<()> {
        admit(&self.definition, row)
    }

    /// The streams of the shards that hold the row with this key and routing value. There is one,
    /// unless the row is of a table that a view looks up.
    pub(crate) fn routes(&self, routing: &Value, key: &Key) -> &[Arc<ChangeStream>] {
        match self.definition.is_in_every_shard(key) {
            true => &self.streams,
            false => std::slice::from_ref(self.route(routing)),
        }
    }

    /// The stream of the shard that rows with this routing value live on.
    pub(crate) fn route(&self, routing: &Value) -> &Arc<ChangeStream> {
        &self.streams[usize::from(shard_of(routing, self.definition.shards))]
    }
}

/// Fails if an index with this definition cannot hold `row`.
pub fn admit(definition: &IndexDefinition, row: &Row) -> Result<()> {
    let mapping = definition.stream_mapping();
    let problem = if !mapping.fits(row) {
        "does not fit the mapping".into()
    } else if definition.row_bytes(row) > MAX_ROW_BYTES {
        format!("has more than {MAX_ROW_BYTES} bytes in its mapped columns")
    } else if Document::new(mapping, row).has_more_tokens_than(Document::MAX_TOKENS) {
        format!(
            "would have more than {} tokens; use fewer or shorter n-grams",
            Document::MAX_TOKENS
        )
    } else {
        return Ok(());
    };
    let id = mapping.key.print(&row.key);
    Err(ErrorKind::Invalid.because(format!("row {id} of [{}] {problem}", definition.name)))
}
