//! A wrapper that keeps `raft-engine` from aborting the process when an fsync fails.
//!
//! The engine panics on a failed fsync, and our callers catch that. But it also syncs each of its
//! two files when it is dropped, where a second panic would abort. And neither a panic nor the
//! engine's errors say whether the files are damaged or the system only refused a call. We need to
//! know, so that an intact log is never discarded.
//!
//! The engine also panics on an entry whose file has been truncated, so such a read is turned into
//! an error.
//!
//! When it moves entries to another file, the engine writes several batches to one fsync. A power cut
//! could then tear a batch that is not the last, which its recovery does not notice. So each of those
//! writes is synced.
//!
//! The engine's recovery takes a bad batch at the end of a file for a torn write, and cuts it off. A
//! batch that is known to have been synced cannot be torn, so that cut is refused as damage.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::{Deref, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use nix::errno::Errno;
use nix::libc::EIO;
use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use snapdex_runtime::open_files::wait_for_descriptor;

use super::rewrite_reach::RewriteReach;
use super::zero_fill::ZeroFillWriter;

/// The extension of the files to which batches are appended.
pub const APPEND_EXTENSION: &str = "raftlog";
/// The extension of the files to which the engine moves old entries.
pub const REWRITE_EXTENSION: &str = "rewrite";
/// Where a file's header has the alignment of its batches, which is always written as zero. It has no
/// checksum, and recovery would allocate as many bytes as it says, so it is also always read as zero.
pub const ALIGNMENT_FIELD: Range<u64> = 61..69;

type RaftEngine = raft_engine::Engine<ErrorTrackingFileSystem>;

/// An open engine. Everything was synced when it was written, so errors on closing are ignored.
pub struct Engine(Option<RaftEngine>, ErrorTrackingFileSystem);

/// The ordinary file system, which remembers the first call that failed.
#[derive(Clone, Default)]
pub struct ErrorTrackingFileSystem {
    first_error: Arc<OnceLock<(Call, i32)>>,
    /// While it opens, the engine reads to the end of each file. Later, reaching the end is an
    /// error.
    is_open: Arc<AtomicBool>,
    /// As it was saved before this start.
    saved_rewrite_reach: Option<RewriteReach>,
    unsaved_rewrite_reach: Arc<Mutex<Option<RewriteReach>>>,
    skips_preallocation: bool,
}

/// A call to the file system that failed.
pub enum FileError {
    /// The disk could not give back a file's bytes.
    Unreadable(io::Error),
    /// Anything else, which says nothing about the contents of the files.
    Refused(io::Error),
}

#[derive(Clone, Copy)]
enum Call {
    Read,
    Other,
}

pub struct LogFile {
    plain: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    name: OsString,
    syncs_each_write: bool,
    /// Recovery must not cut the file shorter than this.
    synced_bytes: u64,
    files: ErrorTrackingFileSystem,
}

pub struct LogFileReader {
    plain: <DefaultFileSystem as FileSystem>::Reader,
    must_fill: bool,
    files: ErrorTrackingFileSystem,
}

pub struct LogFileWriter {
    plain: ZeroFillWriter<<DefaultFileSystem as FileSystem>::Writer>,
    file: Arc<LogFile>,
}

impl Engine {
    pub fn open(
        config: raft_engine::Config,
        files: &ErrorTrackingFileSystem,
    ) -> raft_engine::Result<Engine> {
        files.is_open.store(false, SeqCst);
        let engine = RaftEngine::open_with_file_system(config, Arc::new(files.clone()))?;
        files.is_open.store(true, SeqCst);
        Ok(Engine(Some(engine), files.clone()))
    }

    /// How far moved entries have been synced, if any have been since the last call.
    pub fn take_rewrite_reach(&self) -> Option<RewriteReach> {
        self.1.unsaved_rewrite_reach.lock().take()
    }
}

impl Deref for Engine {
    type Target = RaftEngine;

    fn deref(&self) -> &RaftEngine {
        self.0.as_ref().expect("it is taken only to be dropped")
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        let _ = catch_unwind(AssertUnwindSafe(|| drop(self.0.take())));
    }
}

impl ErrorTrackingFileSystem {
    pub fn new(saved_rewrite_reach: Option<RewriteReach>, skips_preallocation: bool) -> Self {
        ErrorTrackingFileSystem { saved_rewrite_reach, skips_preallocation, ..Default::default() }
    }

    /// The first call that failed, if one has.
    pub fn first_error(&self) -> Option<FileError> {
        let &(call, code) = self.first_error.get()?;
        let error = io::Error::from_raw_os_error(code);
        Some(match call {
            Call::Read if code == EIO => FileError::Unreadable(error),
            Call::Read | Call::Other => FileError::Refused(error),
        })
    }

    fn track<T>(&self, call: Call, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| _ = self.first_error.set((call, error_number(error))))
    }

    fn wrap(
        &self,
        path: &Path,
        open: impl Fn() -> io::Result<<DefaultFileSystem as FileSystem>::Handle>,
        synced_bytes: u64,
    ) -> io::Result<LogFile> {
        let numbered = |error| io::Error::from_raw_os_error(error_number(&error));
        let opened = wait_for_descriptor(|| open().map_err(numbered));
        Ok(LogFile {
            plain: Arc::new(self.track(Call::Other, opened)?),
            name: path.file_name().unwrap_or_default().into(),
            synced_bytes,
            syncs_each_write: is_of_kind(path, REWRITE_EXTENSION),
            files: self.clone(),
        })
    }
}

pub fn is_of_kind(file: &Path, extension: &str) -> bool {
    file.extension().is_some_and(|found| found == extension)
}

/// The number of an error that has just happened on this thread. The engine's own file system keeps
/// only its kind, which is the same for EIO as for EMFILE.
fn error_number(error: &io::Error) -> i32 {
    error.raw_os_error().unwrap_or_else(Errno::last_raw)
}

impl FileSystem for ErrorTrackingFileSystem {
    type Handle = LogFile;
    type Reader = LogFileReader;
    type Writer = LogFileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let create = || {
            let file = DefaultFileSystem.create(&path)?;
            // The engine opens the folder next, to sync it, and panics if it cannot.
            path.as_ref().parent().map(File::open).transpose()?;
            Ok(file)
        };
        self.wrap(path.as_ref(), create, 0)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let synced_bytes = match (permission, &self.saved_rewrite_reach) {
            // These are the older files, each of which was synced before the next was created.
            (Permission::ReadOnly, _) => u64::MAX,
            (Permission::ReadWrite, Some(reach)) if path.as_ref().ends_with(&reach.file_name) => {
                reach.synced_bytes
            }
            (Permission::ReadWrite, _) => 0,
        };
        self.wrap(path.as_ref(), || DefaultFileSystem.open(&path, permission), synced_bytes)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        // The engine has no more use for the file, so nothing is lost if it has gone already.
        match DefaultFileSystem.delete(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            deleted => self.track(Call::Other, deleted),
        }
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.track(Call::Other, DefaultFileSystem.rename(from, to))
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<LogFileReader> {
        let plain = DefaultFileSystem.new_reader(file.plain.clone())?;
        Ok(LogFileReader { plain, must_fill: self.is_open.load(SeqCst), files: self.clone() })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<LogFileWriter> {
        let plain = ZeroFillWriter::new(DefaultFileSystem.new_writer(file.plain.clone())?);
        Ok(LogFileWriter { plain, file })
    }
}

impl Write for LogFileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.file.files.track(Call::Other, self.plain.write(bytes))?;
        if self.file.syncs_each_write {
            self.file.sync()?;
            let synced_bytes = self.plain.stream_position()?;
            let reach = RewriteReach { file_name: self.file.name.clone(), synced_bytes };
            *self.file.files.unsaved_rewrite_reach.lock() = Some(reach);
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.plain.flush()
    }
}

impl Seek for LogFileWriter {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl WriteExt for LogFileWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.files.track(Call::Other, self.plain.truncate(offset))
    }

    /// The engine goes on without the space if this fails.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        if self.file.files.skips_preallocation { Ok(()) } else { self.plain.allocate(offset, size) }
    }
}

impl Read for LogFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start = self.plain.stream_position()?;
        let read = self.files.track(Call::Read, self.plain.read(buffer))?;
        if read == 0 && self.must_fill && !buffer.is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for at in ALIGNMENT_FIELD.start.max(start)..ALIGNMENT_FIELD.end.min(start + read as u64) {
            buffer[(at - start) as usize] = 0;
        }
        Ok(read)
    }
}

impl Seek for LogFileReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if (offset as u64) < self.synced_bytes {
            let flaw = format!("{} has a bad batch at byte {offset}", self.name.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, flaw));
        }
        self.files.track(Call::Other, self.plain.truncate(offset))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.files.track(Call::Other, self.plain.file_size())
    }

    fn sync(&self) -> io::Result<()> {
        let Err(error) = self.files.track(Call::Other, self.plain.sync()) else { return Ok(()) };
        // A thread that is unwinding acknowledges nothing, so the error can be ignored. It would
        // cause a second panic.
        if std::thread::panicking() { Ok(()) } else { Err(error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` takes any write and refuses every fsync, which shows when there is one.
    #[test]
    fn only_writes_of_moved_entries_are_synced_at_once() {
        let dir = tempfile::tempdir().unwrap();
        let files = ErrorTrackingFileSystem::default();
        let write = |extension| {
            let path = dir.path().join("1").with_extension(extension);
            std::os::unix::fs::symlink("/dev/null", &path).unwrap();
            let file = files.open(path, Permission::ReadWrite).unwrap();
            files.new_writer(Arc::new(file)).unwrap().write_all(b"a batch")
        };
        assert!(write(APPEND_EXTENSION).is_ok());
        assert!(write(REWRITE_EXTENSION).is_err());
    }

    #[test]
    fn a_file_that_cannot_be_opened_is_not_taken_to_be_unreadable() {
        let dir = tempfile::tempdir().unwrap();
        let files = ErrorTrackingFileSystem::default();
        assert!(files.open(dir.path(), Permission::ReadWrite).is_err());
        let Some(FileError::Refused(error)) = files.first_error() else { panic!() };
        assert_eq!(error.raw_os_error(), Some(nix::libc::EISDIR));
    }
}
