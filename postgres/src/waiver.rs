//! Somebody's word that this server is the only primary.
//!
//! Every commit to an indexed table has the map confirm that no other server has replaced this one.
//! A waiver lets the tables of stale indexes be written without that, while the map is silent. It is kept
//! in a file, so that it lasts through an outage, and ends once the cluster follows this server again.
//! No waiver counts on a server that has heard of its replacement.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::state_file;
use snapdex_schema::{Error, ErrorKind, Result};

use crate::epoch_obstacle::EpochObstacle;

const FILE: &str = "snapdex/waiver";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiver {
    /// It counts only while the map that this server has saved names no other. No standby can take
    /// over before that map names it.
    WhileAlone,
    /// It counts until the map says that it follows another server.
    UntilRefused,
    /// The map had refused this server already, as it does a copy, and it is to run apart from the cluster.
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

    /// The same for a command to give the whole feed up, on a server that the map has refused.
    pub fn after_refusal(refusal: EpochObstacle, is_only_primary: bool) -> Result<Waiver> {
        match refusal {
            EpochObstacle::Replaced => Err(refusal.error()),
            _ if is_only_primary => Ok(Waiver::Apart),
            EpochObstacle::NotEnrolled => Err(word_needed("the search cluster follows another")),
            _ => Ok(Waiver::WhileAlone),
        }
    }
}

/// The refusal of a command that needs the operator's word.
pub fn word_needed(reason: &str) -> Error {
    ErrorKind::Unavailable.because(format!(
        "another server may be the primary: {reason}. If every other one is stopped or fenced, a \
         superuser can SET snapdex.only_primary = on and try again, or run `snapdex detach` with \
         --only-primary"
    ))
}

/// Whether `map` leaves it open that a server other than the one at `address` may hold the epoch.
pub fn may_have_rival(map: &ClusterMap, address: &str) -> bool {
    let record = &map.record;
    map.is_placeholder()
        || record.has_standbys()
        || record.witnesses_in(record.cluster).flatten().any(|seat| seat.member.address != address)
}
