//! The file of the relay's checkpoint. Its name has the number of its format.

use std::path::Path;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use snapdex_protocol::{requests, state_file};
use snapdex_relay::wal_history::WalHistory;

use super::wal_state::Checkpoint;
use crate::folder::random;
use crate::pg::unfinished_writers::UnfinishedWriters;
use crate::pg::wal::{self, Lsn};
use crate::wal_record::WalRecord;

const FILE: &str = "snapdex/feed-4";

/// All that has been learnt from the WAL up to a checkpoint.
#[derive(Serialize, Deserialize)]
pub struct SavedFeed {
    pub checkpoint: Checkpoint,
    pub history: WalHistory,
    pub unfinished: UnfinishedWriters,
}

/// A standby's request for a new checkpoint.
#[derive(Serialize, Deserialize)]
pub struct GetSavedFeed;

requests! {
    GetSavedFeed = 143 => Option<SavedFeed>;
}

/// Durably logs a nonce for a checkpoint, and returns it with the end of its record.
pub fn log_nonce() -> io::Result<(u64, Lsn)> {
    let nonce = random()?;
    let end = wal::write(&WalRecord::Checkpoint { nonce });
    wal::flush(end);
    Ok((nonce, end))
}

pub fn exists() -> bool {
    [FILE, format7::FILE].iter().any(|file| Path::new(file).exists())
}

/// There is none if it is missing or damaged.
pub fn read() -> io::Result<Option<SavedFeed>> {
    if Path::new(FILE).exists() { read_sound(FILE) } else { format7::read() }
}

pub fn write(checkpoint: &SavedFeed) -> io::Result<()> {
    state_file::write(Path::new(FILE), checkpoint)?;
    _ = fs::remove_file(format7::FILE);
    Ok(())
}

/// Leaves a file that is no checkpoint, but shows that there has been one.
pub fn invalidate() -> io::Result<()> {
    state_file::write(Path::new(FILE), &())
}

fn read_sound<T: DeserializeOwned>(file: &str) -> io::Result<Option<T>> {
    match state_file::read(Path::new(file)) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        read => read,
    }
}

/// The checkpoint from before there were floors.
mod format7 {
    use super::*;

    pub const FILE: &str = "snapdex/feed-3";

    pub fn read() -> io::Result<Option<SavedFeed>> {
        Ok(read_sound(FILE)?.map(|checkpoint| SavedFeed {
            checkpoint,
            history: WalHistory::default(),
            unfinished: UnfinishedWriters::default(),
        }))
    }
}
