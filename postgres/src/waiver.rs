//! Somebody's word that this server is the only primary.
//!
//! Every commit to an indexed table has the map confirm that no other server has replaced this one.
//! A waiver lets the tables of stale indexes be written without that. It is kept in a file, so that it
//! lasts through an outage, and ends once the cluster follows this server again.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::state_file;

const FILE: &str = "snapdex/waiver";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiver {
    /// It counts only while the map that this server has saved names no other. No standby can take
    /// over before that map names it.
    WhileAlone,
    /// It counts until the map says that it follows another server.
    UntilRefused,
    /// The map had refused this server already, and it is to run apart from the cluster.
    Apart,
}

impl Waiver {
    /// A damaged file counts as none.
    pub fn read() -> Option<Waiver> {
        state_file::read::<Option<Waiver>>(Path::new(FILE)).ok()??
    }

    /// Durably replaces the waiver, or ends it.
    pub fn save(waiver: Option<Waiver>) -> io::Result<()> {
        if Waiver::read() == waiver { Ok(()) } else { state_file::write(Path::new(FILE), &waiver) }
    }

    /// What a command to do without the cluster amounts to. If this server may have a rival, the
    /// command alone is not enough.
    pub fn of_command(is_only_primary: bool, has_rival: bool) -> Option<Waiver> {
        match (is_only_primary, has_rival) {
            (true, _) => Some(Waiver::UntilRefused),
            (false, false) => Some(Waiver::WhileAlone),
            (false, true) => None,
        }
    }
}

/// Whether `map` names a server other than the one at `address`.
pub fn names_rival(map: &ClusterMap, address: &str) -> bool {
    map.record.servers_in(map.record.cluster).flatten().any(|seat| seat.member.address != address)
}
