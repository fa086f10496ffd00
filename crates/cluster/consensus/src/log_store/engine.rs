//! A wrapper that keeps `raft-engine` from aborting the process when an fsync fails.
//!
//! The engine panics on a failed fsync, and our callers catch that. But it also syncs each of its
//! two files when it is dropped, where a second panic would abort. And a panic does not say whether
//! the files are damaged or the disk only refused a write. We need to know, so that an intact log
//! is never discarded.
//!
//! The engine also panics on an entry whose file has been truncated, so such a read is turned into
//! an error.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

use super::zero_fill::ZeroFillWriter;

type RaftEngine = raft_engine::Engine<SyncTrackingFileSystem>;

/// An open engine. Everything was synced when it was written, so errors on closing are ignored.
pub struct Engine(Option<RaftEngine>);

/// The ordinary file system, which remembers the first fsync that failed.
#[derive(Clone, Default)]
pub struct SyncTrackingFileSystem {
    failed_sync: Arc<OnceLock<i32>>,
    /// While it opens, the engine reads to the end of each file. Later, reaching the end is an
    /// error.
    is_open: Arc<AtomicBool>,
}

pub struct LogFile {
    plain: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    files: SyncTrackingFileSystem,
}

pub struct LogFileReader {
    plain: <DefaultFileSystem as FileSystem>::Reader,
    must_fill: bool,
}

impl Engine {
    pub fn open(
        config: raft_engine::Config,
        files: &SyncTrackingFileSystem,
    ) -> raft_engine::Result<Engine> {
        files.is_open.store(false, SeqCst);
        let engine = RaftEngine::open_with_file_system(config, Arc::new(files.clone()))?;
        files.is_open.store(true, SeqCst);
        Ok(Engine(Some(engine)))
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

impl SyncTrackingFileSystem {
    /// Why an fsync failed, if one has.
    pub fn failed_sync(&self) -> Option<io::Error> {
        self.failed_sync.get().copied().map(io::Error::from_raw_os_error)
    }

    fn wrap(&self, plain: <DefaultFileSystem as FileSystem>::Handle) -> LogFile {
        LogFile { plain: Arc::new(plain), files: self.clone() }
    }
}

impl FileSystem for SyncTrackingFileSystem {
    type Handle = LogFile;
    type Reader = LogFileReader;
    type Writer = ZeroFillWriter<<DefaultFileSystem as FileSystem>::Writer>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        Ok(self.wrap(DefaultFileSystem.create(path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        Ok(self.wrap(DefaultFileSystem.open(path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Self::Reader> {
        let plain = DefaultFileSystem.new_reader(file.plain.clone())?;
        Ok(LogFileReader { plain, must_fill: self.is_open.load(SeqCst) })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.plain.clone()).map(ZeroFillWriter::new)
    }
}

impl Read for LogFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.plain.read(buffer)? {
            0 if self.must_fill && !buffer.is_empty() => Err(io::ErrorKind::UnexpectedEof.into()),
            read => Ok(read),
        }
    }
}

impl Seek for LogFileReader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.plain.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let Err(error) = self.plain.sync() else { return Ok(()) };
        self.files.failed_sync.get_or_init(|| error.raw_os_error().unwrap_or(nix::libc::EIO));
        // A thread that is unwinding acknowledges nothing, so the error can be ignored. It would
        // cause a second panic.
        if std::thread::panicking() { Ok(()) } else { Err(error) }
    }
}
