//! The messages of a checkpoint transfer. Errors are plain text, for the fetcher's log.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{Message, requests};

use crate::member::History;
use crate::types::GroupId;

pub const CHUNK_BYTES: u64 = 256 << 10;
const MAX_FILES: usize = 100_000;

/// How long each side waits for the other.
#[derive(Clone, Copy)]
pub struct TransferTimeouts {
    /// For the exporter to have a free slot and for its caller to provide the files, which it may
    /// have to write first.
    pub provide: Duration,
    /// For the answer to a [`ReadChunk`].
    pub chunk: Duration,
    /// For the next [`ReadChunk`]. A transfer is given up after a whole such period without one.
    pub idle: Duration,
}

impl Default for TransferTimeouts {
    fn default() -> Self {
        let [provide, chunk, idle] = [60, 20, 60].map(Duration::from_secs);
        TransferTimeouts { provide, chunk, idle }
    }
}

#[derive(Serialize, Deserialize)]
pub struct OpenTransfer {
    pub group: GroupId,
    pub at_least: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CheckpointOffer {
    pub transfer: u64,
    pub index: u64,
    pub history: History,
    pub files: Vec<OfferedFile>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedFile {
    pub name: String,
    pub size_bytes: u64,
}

/// Asks for one chunk. The reply has no chunk if the exporter's throttle has delayed it for long,
/// and the request should then be repeated.
#[derive(Serialize, Deserialize)]
pub struct ReadChunk {
    pub transfer: u64,
    /// Its place in the offer.
    pub file: usize,
    pub offset_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Chunk {
    pub data: Bytes,
    pub checksum: u32,
}

#[derive(Serialize, Deserialize)]
pub struct CloseTransfer {
    pub transfer: u64,
}

requests! {
    OpenTransfer = 101 => Result<CheckpointOffer, String>;
    ReadChunk = 102 => Result<Option<Chunk>, String>;
}

impl Message for CloseTransfer {
    const METHOD: u16 = 103;
}

impl Chunk {
    pub fn of(data: Vec<u8>) -> Self {
        Chunk { checksum: crc32fast::hash(&data), data: data.into() }
    }

    pub fn is_intact(&self, size_bytes: u64) -> bool {
        self.data.len() as u64 == size_bytes && crc32fast::hash(&self.data) == self.checksum
    }
}

impl OfferedFile {
    /// The size of the chunk that starts at `offset_bytes`.
    pub fn chunk_bytes(&self, offset_bytes: u64) -> u64 {
        self.size_bytes.saturating_sub(offset_bytes).min(CHUNK_BYTES)
    }
}

impl CheckpointOffer {
    /// Refuses names that could reach outside a folder, or overwrite one another.
    pub fn check(&self) -> Result<(), String> {
        if self.files.len() > MAX_FILES {
            return Err(format!("a checkpoint cannot have {} files", self.files.len()));
        }
        let mut seen = HashSet::new();
        match self.files.iter().find(|file| !is_plain(&file.name) || !seen.insert(&file.name)) {
            Some(file) => Err(format!("a checkpoint's file cannot be called {:.80?}", file.name)),
            None => Ok(()),
        }
    }
}

fn is_plain(name: &str) -> bool {
    (1..=255).contains(&name.len())
        && !name.starts_with('.')
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(names: &[&str]) -> Result<(), String> {
        let file = |name: &&str| OfferedFile { name: name.to_string(), size_bytes: 1 };
        let files = names.iter().map(file).collect();
        CheckpointOffer { transfer: 0, index: 1, history: History::default(), files }.check()
    }

    #[test]
    fn only_plain_and_distinct_names_are_accepted() {
        assert_eq!(check(&["manifest", "0001-a_b.seg"]), Ok(()));
        for name in ["", ".", "..", "../x", "/etc/passwd", "a/b", "a\\b", "a\0", &"x".repeat(256)] {
            assert!(check(&[name]).is_err(), "{name:?}");
        }
        assert!(check(&["a", "b", "a"]).is_err());
    }
}
