//! The engine, kept from taking the process with it when an fsync fails.
//!
//! It panics then, which its callers catch. But it also syncs each of its two files as it is dropped,
//! where nobody is catching, and where a second panic would abort. And a panic does not say whether
//! the files are damaged or the disk has merely refused, which must not cost a sound log.

use std::io;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission};

type Inner = raft_engine::Engine<Files>;

/// An open engine. All that mattered was synced when it was written, so closing cannot fail.
pub struct Engine(Option<Inner>);

/// The ordinary file system, which remembers the first fsync that failed.
#[derive(Clone, Default)]
pub struct Files {
    failed_sync: Arc<OnceLock<i32>>,
}

pub struct File {
    plain: Arc<<DefaultFileSystem as FileSystem>::Handle>,
    files: Files,
}

impl Engine {
    pub fn open(config: raft_engine::Config, files: &Files) -> raft_engine::Result<Engine> {
        Ok(Engine(Some(Inner::open_with_file_system(config, Arc::new(files.clone()))?)))
    }
}

impl Deref for Engine {
    type Target = Inner;

    fn deref(&self) -> &Inner {
        self.0.as_ref().expect("it is taken only to be dropped")
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        let _ = catch_unwind(AssertUnwindSafe(|| drop(self.0.take())));
    }
}

impl Files {
    /// Why an fsync failed, if one has.
    pub fn failed_sync(&self) -> Option<io::Error> {
        self.failed_sync.get().copied().map(io::Error::from_raw_os_error)
    }

    fn wrap(&self, plain: <DefaultFileSystem as FileSystem>::Handle) -> File {
        File { plain: Arc::new(plain), files: self.clone() }
    }
}

impl FileSystem for Files {
    type Handle = File;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        Ok(self.wrap(DefaultFileSystem.create(path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        Ok(self.wrap(DefaultFileSystem.open(path, permission)?))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        DefaultFileSystem.rename(from, to)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.plain.clone())
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(file.plain.clone())
    }
}

impl Handle for File {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.plain.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let Err(error) = self.plain.sync() else { return Ok(()) };
        self.files.failed_sync.get_or_init(|| error.raw_os_error().unwrap_or(nix::libc::EIO));
        // A thread that is unwinding acknowledges nothing.
        if std::thread::panicking() { Ok(()) } else { Err(error) }
    }
}
