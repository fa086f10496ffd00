//! A folder that lasts as long as one transfer.

use std::io;
use std::path::{Path, PathBuf};

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;

pub struct TempDir(PathBuf);

impl TempDir {
    pub fn new(parent: &Path) -> io::Result<Self> {
        let dir = parent.join(format!("{:016x}", rand::random::<u64>()));
        on_disk(|| std::fs::create_dir(&dir))?;
        Ok(TempDir(dir))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for TempDir {
    fn drop(&mut self) {
        // It may have been moved away, and what cannot be deleted now goes at the next start.
        let _ = on_disk(|| std::fs::remove_dir_all(&self.0));
    }
}

/// A node may have only one thread for messages, which must not wait while gigabytes are deleted.
fn on_disk<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => block_in_place(work),
        _ => work(),
    }
}
