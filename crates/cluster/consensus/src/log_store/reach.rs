//! How far the log is known to have been synced. A log that ends before that is damaged.
//!
//! Batches are numbered, and there are two records of the last one that was synced:
//!
//! - A *seal* is appended after each fsync. It is not synced itself, so it can reach the disk only
//!   after the batch that it names. The newest file is searched for seals as plain bytes, so they are
//!   found even behind a flaw at which the engine stops reading.
//! - The file `reach` is written every few seconds. It survives when the log's end is cut off.
//!
//! A store has [a third](super::acknowledged), which is never behind.
//!
//! A seal begins with a random salt, so that no client can put one in a row.
//!
//! Each `reach` is a new file, and holds its own birth time. So one that was put back from a backup
//! can be told from the original, even if it was written over the file that was there.

use std::fs::Metadata;
use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use memchr::memmem;
use raft_engine::LogBatch;
use snapdex_protocol::write_checksummed_with;

use super::acknowledged::AcknowledgedBatch;
use super::engine::Engine;
use super::record_file::read_record;

const FILE: &str = "reach";
/// The numbers and the seals are stored under an id that no group has.
const NUMBERING: u64 = u64::MAX;
pub(super) const NUMBER_KEY: &[u8] = b"batch";
const SEAL_KEY: &[u8] = b"seal";
const SALT_BYTES: usize = 16;

/// Writes and finds the records of one log's reach.
#[derive(Clone, Copy)]
pub struct Reach {
    salt: [u8; SALT_BYTES],
}

impl Reach {
    /// Finds the last batch that is known to have been synced, given the bytes of the newest file.
    /// What the seals show is saved, because the engine's recovery may cut them off. It is saved
    /// even if it is not news, so that the file differs from that of any earlier backup.
    pub fn find(dir: &Path, newest_file: &[u8]) -> io::Result<(Reach, u64)> {
        let saved = read_record(&dir.join(FILE))?;
        let noted = number_in(&saved).unwrap_or(0).max(AcknowledgedBatch::read(dir)?);
        let salt = saved.get(size_of::<u64>()..).and_then(|rest| rest.first_chunk().copied());
        let reach = Reach { salt: salt.unwrap_or_else(rand::random) };
        let sealed = memmem::find_iter(newest_file, &reach.salt)
            .filter_map(|at| number_in(&newest_file[at + reach.salt.len()..]));
        let synced = sealed.fold(noted, u64::max);
        reach.save(dir, synced)?;
        Ok((reach, synced))
    }

    /// Durably records that the batches up to `synced` have been synced.
    pub fn save(&self, dir: &Path, synced: u64) -> io::Result<()> {
        write_checksummed_with(&dir.join(FILE), |file| {
            let born = birth_time(&file.metadata()?).unwrap_or(0);
            Ok([&synced.to_le_bytes(), &self.salt[..], &born.to_le_bytes()].concat())
        })
    }

    /// Appends the seal for a batch that has just been synced.
    pub fn seal(&self, engine: &Engine, synced: u64) -> raft_engine::Result<()> {
        let mut seal = LogBatch::default();
        seal.put(NUMBERING, SEAL_KEY.into(), [&self.salt[..], &synced.to_le_bytes()].concat())?;
        engine.write(&mut seal, false).map(drop)
    }
}

/// Whether the file `reach` in `dir` is a copy. Opening the log replaces that file.
pub fn is_copied(dir: &Path) -> io::Result<bool> {
    let path = dir.join(FILE);
    let recorded = read_record(&path)?.get(size_of::<u64>() + SALT_BYTES..).and_then(number_in);
    // An earlier release recorded nothing, and a file system without birth times gives a zero.
    let Some(recorded) = recorded.filter(|&born| born != 0) else { return Ok(false) };
    Ok(birth_time(&path.metadata()?) != Some(recorded))
}

/// When a file was created, in nanoseconds, if its file system knows. No program can set that, and a
/// change of name, owner or mode leaves it alone.
pub fn birth_time(about: &Metadata) -> Option<u64> {
    let since = about.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(since.as_nanos() as u64).filter(|&nanos| nanos != 0)
}

pub fn number_batch(batch: &mut LogBatch, number: u64) -> raft_engine::Result<()> {
    batch.put(NUMBERING, NUMBER_KEY.into(), number.to_le_bytes().into())
}

/// The number of the last batch that the engine has.
pub fn last_batch(engine: &Engine) -> u64 {
    engine.get(NUMBERING, NUMBER_KEY).and_then(|bytes| number_in(&bytes)).unwrap_or(0)
}

fn number_in(bytes: &[u8]) -> Option<u64> {
    bytes.first_chunk().copied().map(u64::from_le_bytes)
}
