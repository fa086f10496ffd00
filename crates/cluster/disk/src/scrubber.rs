//! The scrubber: it rereads files slowly, to find damage before they are needed.
//!
//! Every file of a checkpoint ends with the CRC-32 of the rest, so the scrubber needs to know no
//! format. It uses direct I/O, because the page cache may hold an intact copy of a damaged file,
//! and because it should not evict the pages that searches use.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::DiskMonitor;

/// For the whole process: about 28 GB an hour.
const BYTES_PER_SECOND: f64 = 8e6;
/// A smaller file is charged as this much. Otherwise a node with hundreds of small indexes would read
/// thousands of files per second.
const MIN_FILE_BYTES: u64 = 256 << 10;
const CHUNK_BYTES: usize = 512 << 10;
/// The alignment that direct I/O requires of a buffer.
const ALIGNMENT_BYTES: usize = 4096;
const SUM_BYTES: u64 = 4;
const PAUSE: Duration = Duration::from_secs(5);

/// A file whose contents are not what was written.
#[derive(Debug)]
pub struct DamagedFile {
    /// The file.
    pub path: PathBuf,
    /// A sentence that names it, and says what is wrong.
    pub description: String,
}

/// The progress of checksumming one file.
struct ChecksumReader {
    file: File,
    size_bytes: u64,
    offset_bytes: u64,
    sum: crc32fast::Hasher,
    found_sum: Vec<u8>,
}

impl DiskMonitor {
    /// Pauses, and then checks `files`. A file that is deleted meanwhile counts as damaged, so the
    /// caller must check whether it still needs each reported file.
    pub async fn scrub(&self, files: Vec<PathBuf>) -> Vec<DamagedFile> {
        sleep(PAUSE).await;
        let (_turn, mut found) = (self.0.scrubbing.lock().await, Vec::new());
        for path in files {
            if let Some(error) = verify(&path).await.err().filter(is_damage) {
                let description = format!("{} is damaged: {error}", path.display());
                found.push(DamagedFile { path, description });
            }
        }
        found
    }
}

async fn verify(path: &Path) -> io::Result<()> {
    let path = path.to_owned();
    let mut reading = spawn_blocking(move || ChecksumReader::open(&path)).await??;
    while reading.offset_bytes < reading.size_bytes {
        let before_bytes = reading.offset_bytes;
        reading = spawn_blocking(|| reading.advance()).await??;
        let read_bytes = (reading.offset_bytes - before_bytes).max(MIN_FILE_BYTES);
        sleep(Duration::from_secs_f64(read_bytes as f64 / BYTES_PER_SECOND)).await;
    }
    match reading.found_sum == reading.sum.finalize().to_le_bytes() {
        true => Ok(()),
        false => Err(io::Error::new(ErrorKind::InvalidData, "its checksum is wrong")),
    }
}

impl ChecksumReader {
    fn open(path: &Path) -> io::Result<ChecksumReader> {
        let uncached = File::options().read(true).custom_flags(nix::libc::O_DIRECT).open(path);
        let file = uncached.or_else(|_| File::open(path))?;
        let (size_bytes, (sum, found_sum)) = (file.metadata()?.len(), Default::default());
        Ok(ChecksumReader { file, size_bytes, offset_bytes: 0, sum, found_sum })
    }

    fn advance(mut self) -> io::Result<ChecksumReader> {
        let chunk_bytes =
            CHUNK_BYTES.min((self.size_bytes as usize).next_multiple_of(ALIGNMENT_BYTES));
        let mut buffer = vec![0; chunk_bytes + ALIGNMENT_BYTES];
        let start = buffer.as_ptr().align_offset(ALIGNMENT_BYTES);
        let chunk = &mut buffer[start..][..chunk_bytes];
        let read = self.file.read_at(chunk, self.offset_bytes)?;
        if read == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let summed = self.size_bytes.saturating_sub(SUM_BYTES).saturating_sub(self.offset_bytes);
        let (body, sum) = chunk[..read].split_at(summed.min(read as u64) as usize);
        self.sum.update(body);
        self.found_sum.extend(sum);
        self.offset_bytes += read as u64;
        Ok(self)
    }
}

/// Whether the error is about the file. Running out of file descriptors, for example, is not.
fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound || snapdex_protocol::is_damage(error)
}

#[cfg(test)]
mod tests {
    use snapdex_protocol::write_checksummed;

    use super::*;

    #[tokio::test]
    async fn any_flaw_is_found_wherever_the_chunks_end() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        for size in [1, CHUNK_BYTES - 4, CHUNK_BYTES - 2, CHUNK_BYTES + 1] {
            write_checksummed(&path, &vec![7; size]).unwrap();
            verify(&path).await.unwrap();
            let sound = std::fs::read(&path).unwrap();
            let flipped = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
            for flawed in [flipped(0), flipped(size + 3), sound[..size + 3].into(), Vec::new()] {
                std::fs::write(&path, flawed).unwrap();
                assert!(verify(&path).await.is_err_and(|error| is_damage(&error)));
            }
        }
        assert!(verify(&dir.path().join("missing")).await.is_err_and(|error| is_damage(&error)));
    }
}
