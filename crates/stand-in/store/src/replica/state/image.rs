//! The replicated state as a checkpoint holds it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_consensus::Lineage;
use snapdex_link::{CommitFeedImage, Token};
use snapdex_mvcc::{IncarnationStart, Position};
use snapdex_protocol::record::FolderId;
use snapdex_rows::{self as rows, Checkpoint, CommitRecord, Database, PendingCommit, Snapshot};
use tokio::sync::watch;

use super::{CleanupState, LossState, PinDetails, PinnedSnapshot, ReplicatedState};
use crate::replica::ancestry::Ancestry;
use crate::replica::large_commits::{ReservedPosition, ReservedPositions};

/// The state after one log entry. It can be written to a file while later entries are applied.
pub struct CheckpointInput {
    pub(super) tables: Checkpoint,
    /// Keeps the pins' snapshots open. A pin that is released during the write is still in this
    /// checkpoint, so its versions must be too.
    _pinned: Vec<Snapshot>,
    pub(super) metadata: CheckpointMetadata,
    pub(super) pieces: Vec<Bytes>,
    applied: watch::Receiver<u64>,
}

/// The state that was read from a checkpoint.
pub struct LoadedCheckpoint {
    database: Database,
    pub(super) metadata: CheckpointMetadata,
    pieces: Vec<Bytes>,
}

/// The first blob of a checkpoint. Each staged piece follows as a blob of its own.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckpointMetadata {
    log_index: u64,
    incarnation_start: IncarnationStart,
    feed: CommitFeedImage,
    pins: Vec<(Token, rows::Position, PinDetails)>,
    last_pin: u64,
    cleanup: CleanupState,
    writers_of_pieces: Vec<u64>,
    reservations: ReservedPositions,
    lineage: Lineage,
    loss: LossState,
    ancestry: Ancestry,
    pub(super) spare_ends: Vec<Option<Position>>,
    /// An earlier release did not record it.
    pub(super) last_irreplaceable_entry: Option<u64>,
    birth: FolderId,
}

impl ReplicatedState {
    /// Captures the current state for a checkpoint. Only the thread that applies entries may call
    /// it.
    pub fn checkpoint_input(&self) -> CheckpointInput {
        let staged = self.staged.lock();
        let pins = self.pins.lock();
        let pieces =
            staged.iter().flat_map(|(writer, all)| all.iter().map(|p| (*writer, p.clone())));
        let (writers_of_pieces, pieces) = pieces.unzip();
        let save = |(token, pin): (&Token, &PinnedSnapshot)| {
            (*token, pin.snapshot.position(), pin.details.clone())
        };
        let reservations = self.reservations.lock().clone();
        let spare_ends = reservations.spare_ends();
        let metadata = CheckpointMetadata {
            log_index: self.log_index(),
            incarnation_start: self.incarnation_start(),
            feed: self.feed.image(),
            pins: pins.iter().map(save).collect(),
            last_pin: *self.last_pin.lock(),
            cleanup: self.cleanup(),
            writers_of_pieces,
            reservations,
            lineage: self.lineage(),
            loss: self.loss(),
            ancestry: self.ancestry.lock().clone(),
            spare_ends,
            last_irreplaceable_entry: Some(*self.last_irreplaceable_entry.lock()),
            birth: self.birth(),
        };
        let database = self.database();
        let owner = Arc::<str>::from("checkpoint");
        let hold =
            |pin: &PinnedSnapshot| database.snapshot_at(pin.snapshot.position(), owner.clone());
        let _pinned = pins.values().map(hold).collect();
        let applied = self.applied.subscribe();
        CheckpointInput { tables: Checkpoint::begin(&database), _pinned, metadata, pieces, applied }
    }

    /// Replaces everything with a checkpoint's contents.
    pub fn restore(&self, LoadedCheckpoint { database, metadata, pieces }: LoadedCheckpoint) {
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for (writer, piece) in metadata.writers_of_pieces.into_iter().zip(pieces) {
            staged.entry(writer).or_default().push(piece);
        }
        let pins = metadata.pins.into_iter().map(|(token, position, details)| {
            (token, PinnedSnapshot::new(&database, position, details))
        });
        *self.pins.lock() = pins.collect();
        // A checkpoint has no versions from after its position, so unpublished large commits are
        // written again from the start.
        let begin = |reserved: &ReservedPosition| {
            let pieces = staged.get(&reserved.writer).cloned().unwrap_or_default();
            PendingCommit::begin(
                &database,
                CommitRecord { pieces },
                rows::Position(reserved.position.0),
            )
        };
        *self.pending.lock() = metadata.reservations.iter().map(begin).collect();
        *self.reservations.lock() = metadata.reservations.with_spare_ends(metadata.spare_ends);
        self.rows_written.send_replace(());
        *self.last_pin.lock() = metadata.last_pin;
        *self.cleanup.lock() = metadata.cleanup;
        *self.staged.lock() = staged;
        *self.lineage.lock() = metadata.lineage;
        *self.loss.lock() = metadata.loss;
        *self.ancestry.lock() = metadata.ancestry;
        *self.last_irreplaceable_entry.lock() =
            metadata.last_irreplaceable_entry.unwrap_or(metadata.log_index);
        *self.birth.lock() = metadata.birth;
        *self.incarnation_start.lock() = metadata.incarnation_start;
        self.feed.restore(metadata.feed, metadata.incarnation_start.nonce);
        let replaced = std::mem::replace(&mut *self.database.write(), database);
        self.applied.send_replace(metadata.log_index);
        drop(replaced);
    }
}

impl CheckpointInput {
    pub fn log_index(&self) -> u64 {
        self.metadata.log_index
    }

    /// Watches the index of the last applied entry, which advances while the checkpoint is written.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.applied.clone()
    }

    pub fn write(mut self, out: &mut impl Write) -> io::Result<()> {
        let metadata = postcard::to_stdvec(&self.metadata).map_err(io::Error::other)?;
        self.pieces.insert(0, metadata.into());
        self.tables.write(&self.pieces, out)
    }
}

impl LoadedCheckpoint {
    pub fn log_index(&self) -> u64 {
        self.metadata.log_index
    }

    pub fn read(input: &mut impl Read) -> Result<LoadedCheckpoint> {
        let (database, blobs) = Checkpoint::read(input)?;
        let (metadata, pieces) = blobs.split_first().context("the checkpoint has no metadata")?;
        // Older metadata ends as early as before the lineage, and zeros give the default values.
        let metadata = [metadata, &[0; 10][..]].concat();
        Ok(LoadedCheckpoint {
            database,
            metadata: postcard::from_bytes(&metadata)?,
            pieces: pieces.to_vec(),
        })
    }
}
