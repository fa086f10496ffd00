//! Operators' maintenance requests, which every node and store handles.

use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::Position;

use crate::requests;
use crate::status::DiskReport;

/// How long a process works on a [`CleanUp`] before it says how far it has got.
pub const CLEANUP_ROUND: Duration = Duration::from_secs(5);

requests! {
    CleanUp = 60 => CleanupProgress;
    VouchForSurvivors = 61 => ();
    CheckDisk = 62 => DiskReport;
    AcceptLoss = 69 => ();
    ListAbandoned = 68 => Result<Vec<PathBuf>, String>;
}

/// Removes all that can be removed, whether or not cleanup is on and however little it gains.
#[derive(Serialize, Deserialize)]
pub struct CleanUp {
    /// The horizon to use is in the feed at or before this position. `None` starts nothing new, and
    /// only waits for an earlier request.
    pub through: Option<Position>,
}

/// The progress of a [`CleanUp`]. An unfinished cleanup continues in the background.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CleanupProgress {
    /// Whether the work is over.
    pub done: bool,
    /// What it has yet to remove.
    pub removable_versions: u64,
    /// Whether some of the work cannot be done now, and is not waited for.
    pub is_stuck: bool,
}

impl CleanupProgress {
    /// Nothing is left to remove.
    pub const DONE: CleanupProgress =
        CleanupProgress { done: true, removable_versions: 0, is_stuck: false };
}

/// An operator's declaration that the reachable members have lost nothing (unsafe recovery).
#[derive(Serialize, Deserialize)]
pub struct VouchForSurvivors;

/// An operator's decision that the stores go on although commits may have been lost.
#[derive(Serialize, Deserialize)]
pub struct AcceptLoss;

/// Asks a store for the folders that it has set aside, and that may have commits which were lost.
#[derive(Serialize, Deserialize)]
pub struct ListAbandoned;

/// Asks how a process's disk is. It is answered even by one that could not start because of it.
#[derive(Serialize, Deserialize)]
pub struct CheckDisk;
