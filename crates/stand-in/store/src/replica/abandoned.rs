//! Setting aside a log and a checkpoint that are of another history than the other stores'.
//!
//! They may hold the only copy of commits that a restore discarded, so they are never deleted. They
//! are in use when that is found, so the store makes the folder `abandoned/next` and starts again.
//! That start moves them into it, and then gives it a number. A crash at any point is harmless.

use std::fs::{self, File};
use std::io;
use std::path::Path;

const ABANDONED: &str = "abandoned";
const NEXT: &str = "next";
const FILES: [&str; 2] = [super::checkpoints::FILE, snapdex_disk::LOG];

/// Has the next start set aside the files in `dir`.
pub fn set_aside_at_next_start(dir: &Path) -> io::Result<()> {
    let abandoned = dir.join(ABANDONED);
    fs::create_dir_all(abandoned.join(NEXT))?;
    sync_folders(&[&abandoned, dir])
}

/// Sets aside the files in `dir`, if an earlier run asked for that.
pub fn set_aside_if_asked(dir: &Path) -> io::Result<()> {
    let abandoned = dir.join(ABANDONED);
    let next = abandoned.join(NEXT);
    if !next.try_exists()? {
        return Ok(());
    }
    for name in FILES {
        if dir.join(name).try_exists()? {
            // A start that was cut short may have moved one of this name already.
            let mut kept = next.join(name);
            while kept.try_exists()? {
                kept.add_extension("again");
            }
            fs::rename(dir.join(name), kept)?;
        }
    }
    sync_folders(&[&next, dir])?;
    let mut number = 1;
    while abandoned.join(number.to_string()).try_exists()? {
        number += 1;
    }
    let kept = abandoned.join(number.to_string());
    fs::rename(next, &kept)?;
    tracing::warn!("the log and the checkpoint have been set aside in {}", kept.display());
    sync_folders(&[&abandoned])
}

fn sync_folders(folders: &[&Path]) -> io::Result<()> {
    folders.iter().try_for_each(|folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_there_again_after_a_crash_is_set_aside_too() {
        let dir = tempfile::tempdir().unwrap();
        set_aside_at_next_start(dir.path()).unwrap();
        for folder in ["log/log", "abandoned/next/log/log"] {
            fs::create_dir_all(dir.path().join(folder)).unwrap();
        }
        set_aside_if_asked(dir.path()).unwrap();
        assert!(!dir.path().join("log").exists());
        assert_eq!(fs::read_dir(dir.path().join("abandoned/1")).unwrap().count(), 2);
    }
}
