//! A prepared transaction's changes, kept until it ends.
//!
//! The shards forget every open writer when an incarnation ends, but a prepared transaction
//! outlives it. So wherever transactions can be prepared, each writer keeps a copy of what it sent,
//! and `PREPARE` makes that durable. A later relay sends it again, before `COMMIT PREPARED`.
//!
//! Most writers are never prepared, so the copy must not fail them or fill the disk. It is given up
//! and deleted when it passes `temp_file_limit` or room gets short, and then only `PREPARE` fails.
//!
//! A standby may be promoted before then, so `PREPARE` also logs the file, and standbys write their own.
//!
//! The file is the frames, and then a checksum of the transaction's id and of them.

use std::fs::{self, File};
use std::io::{self, BufRead, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crc32fast::Hasher;

use crate::disk_space;
use crate::pg::{transaction, wal};
use crate::wal_record::WalRecord;
use crate::xid::Xid;

const FOLDER: &str = "snapdex/prepared";
const MAX_HELD_BYTES: usize = 1 << 20;
const CHUNK_BYTES: u64 = 1 << 20;

/// One writer's frames. Most never leave memory.
pub struct PreparedTransactionSpool {
    xid: Xid,
    held: Vec<u8>,
    /// The checksum of what is in the file.
    sum: Hasher,
    spilled_bytes: u64,
    /// The file, once there is one; or why the copy is incomplete.
    file: io::Result<Option<File>>,
}

impl PreparedTransactionSpool {
    pub fn new(xid: Xid) -> PreparedTransactionSpool {
        PreparedTransactionSpool {
            xid,
            held: Vec::new(),
            sum: sum_for(xid),
            spilled_bytes: 0,
            file: Ok(None),
        }
    }

    /// Adds a frame. A write error matters only if the transaction is prepared, so it is reported
    /// then.
    pub fn push(&mut self, frame: &[u8]) {
        self.held.extend(frame);
        if self.held.len() > MAX_HELD_BYTES {
            self.sum.update(&self.held);
            if self.file.is_ok()
                && let Err(error) = self.expect_room()
            {
                self.give_up(error);
            }
            self.spill();
        }
    }

    /// Makes it all durable.
    pub fn keep(mut self) -> io::Result<()> {
        self.sum.update(&self.held);
        self.held.extend(self.sum.clone().finalize().to_le_bytes());
        self.spill();
        self.file?.as_ref().map_or(Ok(()), File::sync_all)?;
        let mut file = File::open(path(self.xid))?.take(self.spilled_bytes);
        while file.limit() > 0 {
            let offset = self.spilled_bytes - file.limit();
            wal::write(&WalRecord::Spooled {
                xid: self.xid,
                offset,
                bytes: read_chunk(&mut file)?,
            });
        }
        File::open(FOLDER)?.sync_all()
    }

    fn expect_room(&self) -> io::Result<()> {
        let bytes = self.spilled_bytes + self.held.len() as u64;
        if transaction::temp_file_limit_bytes().is_some_and(|limit| bytes > limit) {
            Err(io::Error::other("they exceed temp_file_limit"))
        } else if !disk_space::has_plenty(Path::new(FOLDER)) {
            Err(io::Error::other("the disk of the data directory is nearly full"))
        } else {
            Ok(())
        }
    }

    fn spill(&mut self) {
        if let Ok(file) = &mut self.file {
            let opened = file.take().map_or_else(|| File::create(path(self.xid)), Ok);
            match opened.and_then(|opened| file.insert(opened).write_all(&self.held)) {
                Ok(()) => self.spilled_bytes += self.held.len() as u64,
                Err(error) => self.give_up(error),
            }
        }
        self.held.clear();
    }

    fn give_up(&mut self, reason: io::Error) {
        self.file = Err(reason);
        let _ = fs::remove_file(path(self.xid));
    }
}

/// Where a transaction's frames are, if it kept any.
pub fn path(xid: Xid) -> PathBuf {
    Path::new(FOLDER).join(xid.0.to_string())
}

/// Writes a part of a file that the primary has logged.
pub fn replay(xid: Xid, offset: u64, bytes: &[u8]) -> io::Result<()> {
    File::options()
        .write(true)
        .create(true)
        .truncate(offset == 0)
        .open(path(xid))?
        .write_all_at(bytes, offset)
}

/// Makes what [`replay`] has written durable.
pub fn sync_all() -> io::Result<()> {
    for entry in fs::read_dir(FOLDER)? {
        match File::open(entry?.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            file => file?.sync_all()?,
        }
    }
    File::open(FOLDER)?.sync_all()
}

/// Reads a transaction's frames back. The file may be too large for memory, so it is read twice: to
/// verify it whole, and then for use. The disk may misread it the second time, so each chunk is then
/// verified against a checksum from the first.
pub struct SpoolReader {
    frames: io::Take<File>,
    chunk_sums: std::vec::IntoIter<u32>,
    chunk: io::Cursor<Vec<u8>>,
}

impl SpoolReader {
    /// Opens the file of `xid` at `path`, unless it is damaged.
    pub fn open(path: &Path, xid: Xid) -> io::Result<Option<SpoolReader>> {
        let mut file = File::open(path)?;
        let Some(length) = file.metadata()?.len().checked_sub(4) else { return Ok(None) };
        let mut sum = sum_for(xid);
        let mut chunk_sums = Vec::new();
        let mut frames = (&mut file).take(length);
        while frames.limit() > 0 {
            let chunk = read_chunk(&mut frames)?;
            sum.update(&chunk);
            chunk_sums.push(crc32fast::hash(&chunk));
        }
        let mut stored = [0; 4];
        file.read_exact(&mut stored)?;
        file.rewind()?;
        Ok((sum.finalize() == u32::from_le_bytes(stored)).then(|| SpoolReader {
            frames: file.take(length),
            chunk_sums: chunk_sums.into_iter(),
            chunk: io::Cursor::default(),
        }))
    }
}

impl Read for SpoolReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.fill_buf()?.is_empty()
            && let Some(sum) = self.chunk_sums.next()
        {
            let chunk = read_chunk(&mut self.frames)?;
            if crc32fast::hash(&chunk) != sum {
                return Err(io::Error::other("the disk has returned wrong bytes"));
            }
            self.chunk = io::Cursor::new(chunk);
        }
        self.chunk.read(buffer)
    }
}

fn read_chunk(frames: &mut io::Take<impl Read>) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; frames.limit().min(CHUNK_BYTES) as usize];
    frames.read_exact(&mut chunk).map(|()| chunk)
}

fn sum_for(xid: Xid) -> Hasher {
    let mut sum = Hasher::new();
    sum.update(&xid.0.to_le_bytes());
    sum
}

/// Makes the folder, durably.
pub fn make_folder() -> io::Result<()> {
    fs::create_dir_all(FOLDER)?;
    ["snapdex", "."].into_iter().try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Deletes the files that are no longer needed.
pub fn sweep(is_needless: impl Fn(Xid) -> bool) {
    for file in fs::read_dir(FOLDER).into_iter().flatten().flatten() {
        let xid = file.file_name().to_str().and_then(|name| name.parse().ok());
        if xid.map(Xid).is_some_and(&is_needless) {
            let _ = fs::remove_file(file.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_that_goes_wrong_after_the_file_was_verified_is_never_returned() {
        let xid = Xid(7);
        let frames = Vec::from_iter((0..2 * CHUNK_BYTES + 100).map(|at| (at % 251) as u8));
        let mut sum = sum_for(xid);
        sum.update(&frames);
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, [&frames[..], &sum.finalize().to_le_bytes()].concat()).unwrap();
        let open = || SpoolReader::open(file.path(), xid).unwrap();
        let put = |at: usize, byte| file.as_file().write_all_at(&[byte], at as u64).unwrap();

        for at in [0, CHUNK_BYTES as usize, frames.len() - 1] {
            let mut reader = open().unwrap();
            put(at, !frames[at]);
            let mut read = Vec::new();
            assert!(reader.read_to_end(&mut read).is_err() && frames.starts_with(&read));
            assert!(open().is_none());
            put(at, frames[at]);
        }
        let mut read = Vec::new();
        open().unwrap().read_to_end(&mut read).unwrap();
        assert!(read == frames);
    }
}
