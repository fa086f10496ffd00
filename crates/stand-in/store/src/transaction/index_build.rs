//! Building an index while its table takes writes (compare `CREATE INDEX CONCURRENTLY`).
//!
//! ```text
//!   create the generation ─► start capturing ─► barrier ─► snapshot B ─► backfill ─► attach
//! ```
//!
//! A commit that was queued before the capture started is ahead of the barrier, and so is in the
//! backfill. Every other commit first sends its changes, however long ago it made them. The shards
//! discard the changes of commits that B includes, and apply the rest on top of the backfill.
//!
//! The barrier is an empty commit, so it has a position. Any snapshot from B on was therefore taken
//! after the capture started, and its token has high-water marks for the new generation too. So a
//! generation that replaces another can answer the searches that are running when it takes over.
//!
//! A REPEATABLE READ builder goes on reading at a snapshot from before B. It *rewinds* the backfill:
//! it sends, as changes of its own that are never committed, whatever turns B's rows into those of
//! its snapshot. It then searches at B.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_link::{BackfillSender, admit, failed_build_error};
use snapdex_mvcc::Generation;
use snapdex_protocol::status::BackfillProgress;
use snapdex_rows::{
    CommandId, Isolation, Position, Result, RowChangeKind, RowIterator, Snapshot, SqlState, Table,
    TableView, Transaction, Version,
};
use snapdex_schema::IndexDefinition;
use snapdex_sql::NoticeSender;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet, spawn_blocking};

use super::change_forwarder::ChangeForwarder;
use crate::index_descriptor::{IndexDescriptor, Projection, catalogue_entry};
use crate::leader::{ChangeCapture, ChangeCaptureOwner, Leader};
use crate::replica::LogOperation;
use crate::session_threads::cores;

const NOTICE_INTERVAL: Duration = Duration::from_secs(1);

/// All builds together scan on at most one thread per core. They do not use the sessions' worker
/// threads, which are fewer and must stay free for statements.
static SCAN_THREADS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(cores()));

/// A generation that an open transaction has created and backfilled.
pub struct IndexBuild {
    guard: GenerationKeepAliveGuard,
    /// The command that created it.
    pub command: CommandId,
    /// The snapshot that was scanned. It stays open, because the building transaction may search at
    /// it.
    pub backfill_snapshot: Snapshot,
    /// The builder's snapshots from this position to `backfill_snapshot` can be searched at the
    /// latter, because they see the same rows, or because the backfill has been rewound.
    pub answers_since: Position,
    /// Why the backfill could not be rewound, if that was tried.
    pub rewind_refusal: Option<snapdex_schema::Error>,
}

/// Keeps a generation alive for the transaction that builds it. Dropping the guard drops the
/// generation, unless it is attached to a committed table by then.
struct GenerationKeepAliveGuard {
    leader: Arc<Leader>,
    capture: Arc<ChangeCapture>,
}

impl IndexBuild {
    /// Creates a generation that holds the committed rows of `table`, and receives all later
    /// changes.
    pub async fn run(
        leader: &Arc<Leader>,
        table: &Table,
        definition: IndexDefinition,
        transaction: &Transaction,
        forwarder: &mut ChangeForwarder,
        notices: &NoticeSender,
    ) -> Result<IndexBuild> {
        let projection = Projection::new(table.schema(), &definition)?;
        leader.take_over_for_build().await?;
        leader.overtaken_writers.wait_for(table.id()).await;
        let index = leader.link.create_generation(definition, None).await?;
        let capture = Arc::new(ChangeCapture { table: table.id(), index, projection });
        leader.captures.start(capture.clone(), ChangeCaptureOwner::Builder);
        let guard = GenerationKeepAliveGuard { leader: leader.clone(), capture };

        // A large commit that is logged but not yet visible has sent nothing to this generation. It
        // is published first, so that the backfill includes it.
        leader.publish_queued().await?;
        // The barrier. Once it is applied, so is every commit that was queued before the capture.
        let writer = leader.new_writer();
        let last_piece = Default::default();
        leader.queue.push(LogOperation::Commit { writer, last_piece, for_feed: None }).await?;
        let backfill_snapshot =
            leader.database.snapshot(format!("the build of [{}]", table.schema().name));
        let answers_since = table.last_written().min(backfill_snapshot.position());
        guard
            .send_backfill(
                TableView::committed(table, &backfill_snapshot),
                table.live_rows(),
                notices,
            )
            .await?;
        guard
            .capture
            .index
            .complete_backfill(&leader.sign(backfill_snapshot.position(), None))
            .await?;
        let is_served_meanwhile = catalogue_entry(table).is_some_and(|it| !it.is_stale());
        guard.capture.index.await_ready(is_served_meanwhile).await?;
        let command = transaction.command();
        let mut build =
            IndexBuild { guard, command, backfill_snapshot, answers_since, rewind_refusal: None };
        let own = transaction.snapshot();
        if transaction.isolation() != Isolation::ReadCommitted && own.position() < answers_since {
            build.rewind(table, &own, forwarder).await?;
        }
        build.expect_capturing().map(|()| build)
    }

    /// Makes the builder's searches see the rows of `own`. It only records why not if the nodes lack
    /// the room, or the index cannot hold a row, since the build itself needs neither.
    async fn rewind(
        &mut self,
        table: &Table,
        own: &Snapshot,
        forwarder: &mut ChangeForwarder,
    ) -> Result<()> {
        let GenerationKeepAliveGuard { leader, capture } = &self.guard;
        let differences = [
            (RowChangeKind::Ended, TableView::difference(table, &self.backfill_snapshot, own)),
            (RowChangeKind::Created, TableView::difference(table, own, &self.backfill_snapshot)),
        ];
        let pieces = || {
            let split = differences.iter().map(|(kind, view)| (*kind, view.split()));
            split.flat_map(|(kind, pieces)| pieces.into_iter().map(move |piece| (kind, piece)))
        };

        // Nothing is sent unless all can be, since the replicas keep even a change that is undone.
        let mut allowance = leader.link.rewind_allowance();
        for (kind, piece) in pieces() {
            let capture = capture.clone();
            let check = move || {
                let ChangeCapture { index, projection, .. } = &*capture;
                for Version { row, .. } in piece {
                    admit(index.definition(), &projection.row(&row))?;
                    let ended = (kind == RowChangeKind::Ended).then(|| projection.key(&row));
                    allowance.spend(ended.as_ref())?;
                }
                Ok(allowance)
            };
            match on_scan_thread(check).await? {
                Ok(left) => allowance = left,
                Err(refusal) => {
                    self.rewind_refusal = Some(refusal);
                    return Ok(());
                }
            }
        }
        for (kind, piece) in pieces() {
            for Version { row, .. } in on_scan_thread(|| Vec::from_iter(piece)).await? {
                forwarder.send_rewind(capture, kind, row).await?;
                tokio::task::coop::consume_budget().await;
            }
        }
        self.answers_since = own.position();
        Ok(())
    }

    /// Fails if the generation has been given up. Otherwise it has been sent every commit so far.
    pub fn expect_capturing(&self) -> Result<()> {
        let GenerationKeepAliveGuard { leader, capture } = &self.guard;
        match leader.captures.has(capture.generation()) {
            true => Ok(()),
            false => Err(failed_build_error(&capture.index.definition().name).into()),
        }
    }

    pub fn generation(&self) -> Generation {
        self.guard.capture.generation()
    }

    pub fn descriptor(&self) -> IndexDescriptor {
        let definition = self.guard.capture.index.definition().clone();
        IndexDescriptor {
            generation: self.generation(),
            answers_since: None,
            definition,
            rebuilt_at: None,
            source_options: None,
        }
    }
}

impl GenerationKeepAliveGuard {
    async fn send_backfill(
        &self,
        view: TableView,
        rows: u64,
        notices: &NoticeSender,
    ) -> Result<()> {
        let pieces = Arc::new(Mutex::new(view.split().into_iter()));
        let sent = Arc::new(AtomicUsize::new(0));
        let mut senders = JoinSet::new();
        for _ in 0..cores() {
            let capture = self.capture.clone();
            let pieces = pieces.clone();
            let sent = sent.clone();
            senders.spawn(async move {
                let next_piece = || pieces.lock().next();
                let mut sender = BackfillSender::new(capture.index.clone());
                while let Some(piece) = next_piece() {
                    sender = send_piece(sender, &capture, piece, &sent).await?;
                    let sent = sent.load(Ordering::Relaxed) as u64;
                    let scanned = sent as f64 / rows.max(sent).max(1) as f64;
                    capture.index.record_progress(BackfillProgress { rows: sent, scanned });
                }
                Ok(sender.finish().await?)
            });
        }
        let all_sent = async {
            while let Some(outcome) = senders.join_next().await {
                outcome.unwrap_or_else(task_failed)?;
            }
            Ok(())
        };
        tokio::select! {
            outcome = all_sent => outcome,
            outcome = report_progress(&sent, rows, notices) => outcome,
        }
    }
}

impl Drop for GenerationKeepAliveGuard {
    fn drop(&mut self) {
        self.leader.sweep_generations(Some(self.capture.generation()));
    }
}

/// Encodes the rows of `piece` on a scan thread, one batch at a time, and sends each batch from
/// this task.
async fn send_piece(
    mut sender: BackfillSender,
    capture: &Arc<ChangeCapture>,
    piece: RowIterator,
    sent: &AtomicUsize,
) -> Result<BackfillSender> {
    let mut rest = Some(piece);
    while let Some(mut rows) = rest {
        let permit = SCAN_THREADS.acquire().await;
        let capture = capture.clone();
        let encode = move || {
            let _permit = permit;
            let ChangeCapture { projection, .. } = &*capture;
            let mut count = 0;
            while let Some(Version { row, .. }) = rows.next() {
                projection.add_to_backfill(&row, &mut sender)?;
                count += 1;
                if sender.is_full() {
                    return Ok((sender, count, Some(rows)));
                }
            }
            Ok((sender, count, None))
        };
        let count;
        (sender, count, rest) = spawn_blocking(encode).await.unwrap_or_else(task_failed)?;
        sender.flush().await?;
        sent.fetch_add(count, Ordering::Relaxed);
    }
    Ok(sender)
}

async fn on_scan_thread<T: Send + 'static>(scan: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    let permit = SCAN_THREADS.acquire().await;
    let scan = move || {
        let _permit = permit;
        scan()
    };
    spawn_blocking(scan).await.or_else(task_failed)
}

/// Sends a progress notice every second until it is dropped, so a short build sends none.
async fn report_progress(sent: &AtomicUsize, rows: u64, notices: &NoticeSender) -> Result<()> {
    loop {
        tokio::time::sleep(NOTICE_INTERVAL).await;
        notices.send(format!("indexed {} of {rows} rows", sent.load(Ordering::Relaxed)));
    }
}

/// The error for a task that did not finish.
pub fn task_failed<T>(error: JoinError) -> Result<T> {
    Err(SqlState::INTERNAL_ERROR.because(error.to_string()))
}
