//! This test has a program to itself, because a child process briefly holds the locks of every file
//! that other tests have open.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use snapdex_consensus::Birthmark;

#[test]
fn a_copy_of_a_folder_in_use_changes_its_id_when_it_is_written_over_it() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("log");
    let backup = parent.path().join("backup");
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    let about = |dir: &Path| dir.join("birthmark").metadata().unwrap();
    fs::create_dir(&dir).unwrap();
    let birthmark = Birthmark::open(&dir).unwrap();
    // Some file systems have no birth times, and some give zero for every file.
    let Some(born) = about(&dir).created().ok().filter(|&born| born != UNIX_EPOCH) else { return };
    copy(&dir, &backup);
    birthmark.note_write();
    assert_ne!(about(&dir).mtime(), about(&backup).mtime(), "rsync would leave the file in place");
    assert_eq!(Birthmark::open(&dir).unwrap().id, birthmark.id);

    // Birth times are coarse, so the clock has to move on.
    let now = || tempfile::tempdir().unwrap().path().metadata().unwrap().created().unwrap();
    while now() == born {}
    copy(&backup.join("."), &dir);
    assert_ne!(Birthmark::open(&dir).unwrap().id, birthmark.id);
}
