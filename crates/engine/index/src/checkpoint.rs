//! Checkpoints. A checkpoint is the complete state of a replica on disk, like a Raft snapshot.
//!
//! It covers one index in the Raft log and one position in the feed, and everything before them,
//! including unresolved writers and queued feed events. A restart replays the log and the feed from
//! there, so their earlier parts can be deleted. A peer that is sent the files can do the same.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use snapdex_mvcc::{FeedCursor, Position, ShardId, Writer};
use snapdex_schema::Mapping;

use crate::assembly::DocumentOverlays;
use crate::error::{IndexError, Result};
use crate::folder::{FileId, FileName, ReplicaFolder};
use crate::merge_policy::ReplicaSizeThresholds;
use crate::part_state::PartSet;
use crate::pending_feed_events::PendingFeedEventQueue;
use crate::saved_part_state::SavedPartState;
use crate::state::{ReplicaProgress, ReplicaState};

/// What a replica has made durable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The replica needs no entry of the log up to here again.
    pub log_index: u64,
    /// The replica needs no record of the feed up to here again.
    pub position: Position,
    /// The files, which never change. A peer needs them all, in one folder and under these names.
    pub files: Vec<PathBuf>,
}

/// The file that names all the others.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Higher than the id of any part in it.
    pub id: FileId,
    pub shard: ShardId,
    pub log_index: u64,
    pub progress: ReplicaProgress,
    pub outcomes: PendingFeedEventQueue,
    /// Oldest first.
    pub part_states: Vec<SavedPartState>,
    #[serde(deserialize_with = "unless_absent")]
    pub aborted_early: Vec<Writer>,
}

/// Older manifests end before this list. The checksum has shown that the file is whole.
fn unless_absent<'a, D: Deserializer<'a>>(rest: D) -> Result<Vec<Writer>, D::Error> {
    Ok(Vec::deserialize(rest).unwrap_or_default())
}

impl Manifest {
    /// The manifest of a replica that has nothing yet.
    pub fn empty(shard: ShardId, start: FeedCursor) -> Self {
        Manifest {
            id: FileId(0),
            shard,
            log_index: 0,
            progress: ReplicaProgress::new(start),
            outcomes: PendingFeedEventQueue::new(start.position),
            part_states: Vec::new(),
            aborted_early: Vec::new(),
        }
    }

    /// Reads the current manifest. If it is damaged, an older one must not be used instead, because
    /// the Raft log may have been truncated up to this one.
    pub fn read(folder: &ReplicaFolder, shard: ShardId) -> Result<Self> {
        let id = folder.newest_manifest()?;
        let name = FileName::Manifest(id);
        let manifest: Manifest = folder.read(&name)?;
        if (manifest.id, manifest.shard) != (id, shard) {
            let reason = format!("it is manifest {} of shard {}", manifest.id.0, manifest.shard);
            return Err(IndexError::damaged(&folder.path(&name), reason));
        }
        Ok(manifest)
    }

    /// Reads and checks every file that it names. The state has no tail yet.
    pub fn load(&self, folder: &ReplicaFolder, mapping: &Arc<Mapping>) -> Result<ReplicaState> {
        let load = |saved: &SavedPartState| saved.load(folder, mapping, &self.progress);
        let part_states = self.part_states.iter().map(|saved| load(saved).map(Arc::new));
        let (part_states, assembled_parts) = (part_states.collect::<Result<Vec<_>>>()?.into_iter())
            .partition(|part_state| part_state.set() == PartSet::Streamed);
        Ok(ReplicaState {
            overlays: Default::default(),
            lost_commits: None,
            aborted_early: self.aborted_early.iter().copied().collect(),
            shard: self.shard,
            limits: ReplicaSizeThresholds::default(),
            progress: self.progress.clone(),
            position: self.outcomes.applied(),
            part_states,
            assembled_parts,
            document_overlays: mapping
                .joins
                .as_ref()
                .map(|_| DocumentOverlays::new(mapping.clone()).into()),
        })
    }

    /// Its entry for the part `id`.
    pub fn part_state(&self, id: FileId) -> Option<&SavedPartState> {
        self.part_states.iter().find(|saved| saved.id == id)
    }

    pub fn checkpoint(&self, folder: &ReplicaFolder) -> Checkpoint {
        let names = self.part_states.iter().flat_map(SavedPartState::names);
        Checkpoint {
            log_index: self.log_index,
            position: self.outcomes.received(),
            files: names
                .chain([FileName::Manifest(self.id)])
                .map(|name| folder.path(&name))
                .collect(),
        }
    }
}
