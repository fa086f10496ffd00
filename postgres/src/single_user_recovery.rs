//! A crash recovery in single-user mode, as Patroni makes. No relay runs then, so it is noted for the next,
//! which checks the tables as after any other.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use snapdex_protocol::state_file;

use crate::pg::wal::Lsn;
use crate::xid::Xid;

const FILE: &str = "snapdex/recovered";

#[derive(Default, Serialize, Deserialize)]
pub struct SingleUserRecovery {
    pub end: Lsn,
    /// No earlier than the first id that was handed out afterwards.
    pub next_xid: Xid,
}

impl SingleUserRecovery {
    /// If the file cannot be read, the recovery ends at 0, and then no table passes its check.
    pub fn read() -> Option<SingleUserRecovery> {
        state_file::read(Path::new(FILE)).unwrap_or_else(|_| Some(SingleUserRecovery::default()))
    }

    /// An earlier one is kept, since its check covers this one.
    pub fn save(self) -> io::Result<()> {
        state_file::write(Path::new(FILE), &SingleUserRecovery::read().unwrap_or(self))
    }

    pub fn forget() {
        _ = fs::remove_file(FILE);
    }
}
