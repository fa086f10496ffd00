//! Keeps the documents equal to the join of the committed rows.
//!
//! Before a commit is applied, its documents are added as further changes of its writer: a version
//! for each new document, and a side record for each affected key that has none. So they are sealed and
//! merged like any unresolved changes, and become visible together with the rows.
//!
//! One row can affect a million documents, so this is done in slices, between which the replica takes
//! more of its log. The commit stays at the head of the feed's queue meanwhile, as if its changes had
//! not all arrived. No progress is saved: after a restart it is assembled from the beginning.

use std::rc::Rc;
use std::sync::Arc;

use snapdex_mvcc::{Command, Position, Stamp, Writer};
use snapdex_schema::Mapping;
use snapdex_schema::joins::TableId;
use snapdex_segment::{Doc, ReadError};

use super::commit_run::{CommitRun, MAX_RUN_CHANGES};
use super::document_batch::DocumentBatch;
use super::stored_rows::StoredRows;
use super::{AssemblyError, visible_docs};
use crate::apply::{ApplyError, LongStepRunner};
use crate::commit_replay::{PREFETCHED_KEYS, PartDeltas};
use crate::error::CatchUpError;
use crate::part_state::PartSet;
use crate::pending_feed_events::PendingFeedEventQueue;
use crate::state::ReplicaState;
use crate::unresolved_changes::PendingChange;

/// Assembles the documents of one replica's backfill and commits.
pub struct Assembler {
    mapping: Arc<Mapping>,
    /// The commits that are partly assembled.
    unfinished: Option<CommitRun>,
    /// Those up to here have their documents.
    prepared: Position,
    /// How much more [work](StoredRows::work) the current slice may do.
    slice_rows: usize,
    has_backfilled_roots: bool,
    /// How many keys it has assembled since this was last reset.
    pub assembled_keys: usize,
    /// How much [work](StoredRows::work) the backfill has taken since this was last reset.
    pub backfill_work: usize,
}

impl Assembler {
    /// The assembler of a state that has just been loaded, if `mapping` is that of a view.
    pub fn of(mapping: &Arc<Mapping>, state: &mut ReplicaState) -> Option<Assembler> {
        mapping.joins.as_ref()?;
        let mut assembler = Assembler {
            mapping: mapping.clone(),
            unfinished: None,
            prepared: Position(0),
            slice_rows: 0,
            has_backfilled_roots: !state.assembled_parts.is_empty(),
            assembled_keys: 0,
            backfill_work: 0,
        };
        assembler.abandon(state);
        Some(assembler)
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    pub fn begin_slice(&mut self, rows: usize) {
        self.slice_rows = rows;
    }

    /// Discards the documents of the commits that are partly assembled.
    pub fn abandon(&mut self, state: &mut ReplicaState) {
        self.unfinished = None;
        state.progress.oversized.undo_after(state.position);
        for part_state in state.assembled_parts.iter_mut().filter(|it| !it.unresolved.is_empty()) {
            Arc::make_mut(part_state).unresolved = Default::default();
        }
    }

    /// Begins the partly assembled commits again, together with later ones, if enough of those wait.
    pub fn take_in_later_commits(
        &mut self,
        state: &mut ReplicaState,
        events: &PendingFeedEventQueue,
        run_long: &LongStepRunner,
    ) {
        if self.unfinished.as_ref().is_some_and(|run| run.could_double(state, events)) {
            self.abandon(state);
            let run = CommitRun::next(state, events, usize::MAX, run_long);
            state.fail_on(run.map(|run| self.unfinished = run));
        }
    }

    /// Makes the documents of the backfill's rows, which are `docs` of the tail. The database sends the
    /// root table last, so each root finds all its other rows.
    pub fn backfill(&mut self, state: &mut ReplicaState, docs: &[Doc]) -> Result<(), ApplyError> {
        let views = state.newest_rows();
        for &doc in docs {
            let mut rows = StoredRows::new(&self.mapping, &views);
            let (table, row) = rows.read(views.len() - 1, doc).map_err(|it| it.to_string())?;
            if table == TableId::ROOT {
                self.has_backfilled_roots = true;
                let mut batch = DocumentBatch::default();
                rows.assemble(Rc::new(row), state.limits.indexing_bytes, &mut batch)
                    .map_err(|it| it.to_string())?;
                self.backfill_work += rows.work();
                if !batch.oversized.is_empty() {
                    self.record_sizes(state, &batch, Position(0));
                }
                let tail = state.tail_mut(PartSet::Assembled);
                let docs = tail.append(&batch.documents);
                tail.newest.set(docs.map(Doc), true);
            } else if self.has_backfilled_roots {
                return Err("its backfill had rows of another table after those of the root".into());
            }
        }
        Ok(())
    }

    /// Assembles more documents for the feed's next event, and returns whether it may now be applied.
    pub fn prepare(
        &mut self,
        state: &mut ReplicaState,
        events: &PendingFeedEventQueue,
        run_long: &LongStepRunner,
    ) -> bool {
        let result = self.try_prepare(state, events, run_long);
        state.fail_on(result);
        if !state.is_ready() {
            self.abandon(state);
        }
        self.unfinished.is_none()
    }

    fn try_prepare(
        &mut self,
        state: &mut ReplicaState,
        events: &PendingFeedEventQueue,
        run_long: &LongStepRunner,
    ) -> Result<(), ApplyError> {
        let run = match self.unfinished.take() {
            None if events.applied() >= self.prepared => {
                CommitRun::next(state, events, MAX_RUN_CHANGES, run_long)?
            }
            unfinished => unfinished,
        };
        let Some(mut run) = run else { return Ok(()) };
        self.advance(state, &mut run).map_err(|error| error.to_string())?;
        match run.roots.is_done() {
            true => self.prepared = run.position,
            false => self.unfinished = Some(run),
        }
        Ok(())
    }

    fn advance(
        &mut self,
        state: &mut ReplicaState,
        &mut CommitRun { position, writer, ref mut roots, .. }: &mut CommitRun,
    ) -> Result<(), AssemblyError> {
        let stamp = Stamp { writer, command: Command(0) };
        while self.slice_rows > 0 && !roots.is_done() {
            let batch =
                roots.next_batch(&self.mapping, self.slice_rows, state.limits.indexing_bytes)?;
            self.slice_rows = self.slice_rows.saturating_sub(batch.work);
            self.assembled_keys += batch.keys.len();
            self.record_sizes(state, &batch, position);
            let tail = state.tail_mut(PartSet::Assembled);
            // The documents are in the order of the keys.
            let mut kept = batch.documents.chunk_by(|a, b| a.key == b.key).peekable();
            let gone =
                batch.keys.into_iter().filter(|key| kept.next_if(|it| it[0].key == *key).is_none());
            let versions = tail.append(&batch.documents).map(Doc).map(PendingChange::Version);
            let changes = gone.map(PendingChange::SideRecord).chain(versions);
            changes.for_each(|change| tail.unresolved.push(stamp, change));
        }
        Ok(())
    }

    fn record_sizes(&self, state: &mut ReplicaState, batch: &DocumentBatch, position: Position) {
        for key in state.progress.oversized.record(batch, position) {
            let error = CatchUpError::OversizedDocument(self.mapping.key.print(key));
            tracing::warn!("shard {} refuses some searches: {error}", state.shard);
        }
    }
}

impl ReplicaState {
    /// What the commit of `writer`, which has been prepared, does to each part of the documents. Each of
    /// its changes ends all the earlier documents of its key.
    pub(crate) fn document_deltas(&self, writer: Writer) -> Result<PartDeltas, ReadError> {
        let parts = &self.assembled_parts;
        let mut deltas: PartDeltas = parts.iter().map(|_| Default::default()).collect();
        for (place, part_state) in parts.iter().enumerate() {
            let mut changes = part_state.unresolved.of(writer).peekable();
            while changes.peek().is_some() {
                let mut keys = Vec::new();
                for (_, change) in changes.by_ref().take(PREFETCHED_KEYS) {
                    keys.push(match *change {
                        PendingChange::SideRecord(ref key) => key.clone(),
                        PendingChange::Version(doc) => {
                            deltas[place].began.insert(doc);
                            part_state.part().key(doc)?
                        }
                    });
                }
                for (part_state, delta) in parts.iter().zip(&mut deltas) {
                    let ended = visible_docs(&part_state.newest, &keys)?;
                    ended.into_iter().for_each(|doc| delta.ended.insert(doc));
                }
            }
        }
        Ok(deltas)
    }
}
