//! The last batch that may have been acknowledged, for a log whose data cannot be recomputed.
//!
//! A log whose end is cut off loses its seals too, and the file [`reach`](super::reach) is a few
//! seconds behind. So such a log also overwrites a small file after each fsync, before it acknowledges
//! the batch. That file never names a batch that is not durable, and a torn write fails its checksum.
//! So no crash can make an intact log look damaged.

use std::fs::File;
use std::io;
use std::path::Path;

use snapdex_protocol::{overwrite_checksummed, write_checksummed};

use super::record_file::read_record;

const FILE: &str = "acknowledged";

/// Who else has the entries that a log acknowledges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Redundancy {
    /// Nobody does, so the record is synced too.
    OnlyCopy,
    /// Peers make up for a record that is lost in a power cut.
    Replicated,
}

pub struct AcknowledgedBatch {
    file: File,
    redundancy: Redundancy,
}

impl AcknowledgedBatch {
    /// The number in the file, or 0.
    pub fn read(dir: &Path) -> io::Result<u64> {
        Ok(read_record(&dir.join(FILE))?.try_into().map_or(0, u64::from_le_bytes))
    }

    pub fn create(dir: &Path, synced: u64, redundancy: Redundancy) -> io::Result<Self> {
        write_checksummed(&dir.join(FILE), &synced.to_le_bytes())?;
        let file = File::options().write(true).open(dir.join(FILE))?;
        Ok(AcknowledgedBatch { file, redundancy })
    }

    pub fn advance(&self, synced: u64) -> io::Result<()> {
        overwrite_checksummed(&self.file, &synced.to_le_bytes())?;
        match self.redundancy {
            Redundancy::OnlyCopy => self.file.sync_data(),
            Redundancy::Replicated => Ok(()),
        }
    }
}
