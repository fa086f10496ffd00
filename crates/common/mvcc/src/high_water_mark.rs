//! How far a writer's changes reach in each shard's stream.

use serde::{Deserialize, Serialize};

use crate::{Serial, ShardId};

/// The last change that a writer put in one shard's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMark {
    /// The shard.
    pub shard: ShardId,
    /// The change's number, in the stream of the writer's incarnation.
    pub serial: Serial,
}

/// A writer's high-water mark (its *mark*, for short) in each shard that it changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWaterMarks(Vec<HighWaterMark>);

impl HighWaterMarks {
    /// Records a later change to `shard`.
    pub fn advance(&mut self, shard: ShardId, serial: Serial) {
        match self.0.binary_search_by_key(&shard, |mark| mark.shard) {
            Ok(at) => {
                debug_assert!(serial >= self.0[at].serial, "a high-water mark cannot fall");
                self.0[at].serial = serial;
            }
            Err(at) => self.0.insert(at, HighWaterMark { shard, serial }),
        }
    }

    /// The mark in `shard`, if the writer changed it.
    pub fn get(&self, shard: ShardId) -> Option<Serial> {
        let at = self.0.binary_search_by_key(&shard, |mark| mark.shard).ok()?;
        Some(self.0[at].serial)
    }

    /// Every mark, in the order of shards.
    pub fn iter(&self) -> impl Iterator<Item = HighWaterMark> {
        self.0.iter().copied()
    }

    /// Whether the writer changed no shard.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
