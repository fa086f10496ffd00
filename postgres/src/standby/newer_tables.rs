//! Remembering that a standby's tables may be newer than the WAL that it has replayed.
//!
//! Snapshots of a running standby's disks look like a crash, and may be of different moments. So after
//! a crash it answers no search until it has replayed all that its primary had logged by then.

use std::path::Path;
use std::{fs, io};

use snapdex_protocol::state_file;

use crate::spool;

const FILE: &str = "snapdex/tables-may-be-newer";

pub fn suspect() -> io::Result<()> {
    spool::make_folder().and_then(|()| state_file::write(Path::new(FILE), &()))
}

pub fn are_suspected() -> bool {
    Path::new(FILE).exists()
}

pub fn rule_out() {
    _ = fs::remove_file(FILE);
}
