//! Setting aside a log and a checkpoint that are of another history than the other stores'.
//!
//! They may hold the only copy of commits that a restore discarded, so they are never deleted. They
//! are in use when that is found, so the store makes the folder `abandoned/next` and starts again.
//! That start moves them into it, and then gives it a number. A crash at any point is harmless.
//!
//! The stores that outvoted them may later turn out to have lost commits. So no loss is accepted while
//! such a folder may have those. A note in each says what is known about it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use snapdex_protocol::{read_checksummed, write_checksummed};

const ABANDONED: &str = "abandoned";
const NEXT: &str = "next";
const FILES: [&str; 2] = [super::checkpoints::FILE, snapdex_disk::LOG];
const NOTE: &str = "note";

/// What a store knew of its files when it set them aside.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// Another store had all their commits.
    Superseded,
    /// They have these acceptances of a loss, and no others.
    Outvoted { accepted_losses: Vec<u64> },
    /// It had not applied its log.
    Unknown,
}

/// Has the next start set aside the files in `dir`.
pub fn set_aside_at_next_start(dir: &Path, note: &Note) -> io::Result<()> {
    let abandoned = dir.join(ABANDONED);
    fs::create_dir_all(abandoned.join(NEXT))?;
    let note = postcard::to_stdvec(note).map_err(io::Error::other)?;
    write_checksummed(&abandoned.join(NEXT).join(NOTE), &note)?;
    sync_folders(&[&abandoned, dir])
}

/// The folders in `dir` that may have commits which no operator has given up. The database has these
/// `accepted_losses`, and one that a folder lacks has given that folder up.
pub fn with_commits(dir: &Path, accepted_losses: &[u64]) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    let entries = match fs::read_dir(dir.join(ABANDONED)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(found),
        entries => entries?,
    };
    for entry in entries {
        let folder = entry?.path();
        let note = read_checksummed(&folder.join(NOTE)).ok();
        let is_wanted = match note.and_then(|bytes| postcard::from_bytes(&bytes).ok()) {
            Some(Note::Superseded) => false,
            Some(Note::Outvoted { accepted_losses: its }) => its.starts_with(accepted_losses),
            Some(Note::Unknown) | None => true,
        };
        if is_wanted && FILES.iter().any(|name| folder.join(name).exists()) {
            found.push(folder);
        }
    }
    found.sort();
    Ok(found)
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
        set_aside_at_next_start(dir.path(), &Note::Unknown).unwrap();
        for folder in ["log/log", "abandoned/next/log/log"] {
            fs::create_dir_all(dir.path().join(folder)).unwrap();
        }
        set_aside_if_asked(dir.path()).unwrap();
        assert!(!dir.path().join("log").exists());
        assert_eq!(fs::read_dir(dir.path().join("abandoned/1")).unwrap().count(), 3);
    }

    #[test]
    fn a_folder_is_wanted_unless_it_was_superseded_or_a_later_loss_was_accepted() {
        let dir = tempfile::tempdir().unwrap();
        let outvoted = |accepted: &[u64]| Note::Outvoted { accepted_losses: accepted.into() };
        for note in [Note::Superseded, outvoted(&[]), outvoted(&[7]), Note::Unknown] {
            fs::create_dir(dir.path().join("log")).unwrap();
            set_aside_at_next_start(dir.path(), &note).unwrap();
            set_aside_if_asked(dir.path()).unwrap();
        }
        let wanted = ["abandoned/3", "abandoned/4"].map(|name| dir.path().join(name));
        assert_eq!(with_commits(dir.path(), &[7]).unwrap(), wanted);
    }
}
