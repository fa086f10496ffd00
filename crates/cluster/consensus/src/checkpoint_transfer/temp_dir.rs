//! A folder that lasts as long as one transfer.

use std::io;
use std::path::{Path, PathBuf};

pub struct TempDir(PathBuf);

impl TempDir {
    pub fn new(parent: &Path) -> io::Result<Self> {
        let dir = parent.join(format!("{:016x}", rand::random::<u64>()));
        std::fs::create_dir(&dir)?;
        Ok(TempDir(dir))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for TempDir {
    fn drop(&mut self) {
        // It may have been moved away, and what cannot be deleted now goes at the next start.
        let _ = std::fs::remove_dir_all(&self.0);
    }
}
