//! Checkpoints. A checkpoint is the complete state of a replica on disk, like a Raft snapshot.
//!
//! It covers one index in the Raft log and one position in the feed, and everything before them,
//! including unresolved writers and queued feed events. A restart replays the log and the feed from
//! there, so their earlier parts can be deleted. A peer that is sent the files can do the same.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, Position, ShardId};
use snapdex_schema::{Mapping, analysis};

use crate::error::{IndexError, Result};
use crate::folder::{FileId, FileName, ReplicaFolder};
use crate::merge_policy::ReplicaSizeThresholds;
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
    /// The version of the analysers that made the segments' terms.
    pub analysis_version: u32,
    pub log_index: u64,
    pub progress: ReplicaProgress,
    pub outcomes: PendingFeedEventQueue,
    /// Oldest first.
    pub part_states: Vec<SavedPartState>,
}

impl Manifest {
    /// The manifest of a replica that has nothing yet.
    pub fn empty(shard: ShardId, start: FeedCursor) -> Self {
        Manifest {
            id: FileId(0),
            shard,
            analysis_version: analysis::VERSION,
            log_index: 0,
            progress: ReplicaProgress::new(start),
            outcomes: PendingFeedEventQueue::new(start.position),
            part_states: Vec::new(),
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
        // A query's terms would not be the segments'. If no peer has a better copy, the index
        // counts as lost, and is rebuilt from its table.
        if manifest.analysis_version != analysis::VERSION {
            let reason = format!(
                "its terms come from version {} of the analysers, and this release has version {}",
                manifest.analysis_version,
                analysis::VERSION
            );
            return Err(IndexError::damaged(&folder.path(&name), reason));
        }
        Ok(manifest)
    }

    /// Reads and checks every file that it names. The state has no tail yet.
    pub fn load(&self, folder: &ReplicaFolder, mapping: &Arc<Mapping>) -> Result<ReplicaState> {
        let load = |saved: &SavedPartState| saved.load(folder, mapping, &self.progress.horizon);
        let part_states = self.part_states.iter().map(|saved| load(saved).map(Arc::new));
        Ok(ReplicaState {
            overlays: Default::default(),
            shard: self.shard,
            limits: ReplicaSizeThresholds::default(),
            progress: self.progress.clone(),
            position: self.outcomes.applied(),
            part_states: part_states.collect::<Result<_>>()?,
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

#[cfg(test)]
mod tests {
    use snapdex_mvcc::{Generation, IncarnationNonce};

    use super::*;

    #[test]
    fn a_checkpoint_with_terms_from_other_analysers_is_not_opened() {
        let dir = tempfile::tempdir().unwrap();
        let folder = ReplicaFolder::stage(dir.path()).unwrap();
        let shard = ShardId { generation: Generation(1), number: 0 };
        let nonce = IncarnationNonce { since: Position(0), random: 1 };
        let start = FeedCursor { position: Position(0), nonce };
        let mut manifest = Manifest::empty(shard, start);
        folder.publish(manifest.id, &manifest).unwrap();
        assert!(Manifest::read(&folder, shard).is_ok());

        manifest.id = FileId(1);
        manifest.analysis_version -= 1;
        folder.publish(manifest.id, &manifest).unwrap();
        let error = Manifest::read(&folder, shard).err().unwrap();
        assert!(matches!(error, IndexError::Damaged { .. }));
        assert!(error.to_string().contains("of the analysers"), "{error}");
    }
}
