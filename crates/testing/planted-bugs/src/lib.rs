//! Deliberate bugs, which show that the checks would catch them (mutation testing).
//!
//! Each bug is a branch in the product's real code, behind [`Bug::is_planted`]. Without debug
//! assertions that is the constant `false`, so a release build has none of them. A Cargo feature
//! would be unsafe, because one crate's tests could turn it on for the whole workspace. In other
//! builds, each bug is off until it is planted.

use std::cell::Cell;
use std::fmt;
use std::str::FromStr;
use std::sync::OnceLock;

/// A mistake that would be easy to make, and that would do harm only now and then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A commit is acknowledged before a majority of each shard has its changes on disk.
    AcknowledgedEarly,
    /// The Raft log is written without fsync.
    FsyncSkipped,
    /// A replica answers although it has not reached the snapshot.
    ProofSkipped,
    /// A member that starts trusts its disk, which may be an older one, and votes at once.
    OlderDiskVotes,
    /// A store issues search snapshots without confirming that it still leads.
    DeposedLeaderGrants,
    /// A search returns results without a shard that failed.
    FailedShardLeftOut,
    /// Cleanup uses a horizon one position later than the catch-up proof does.
    HorizonOffByOne,
    /// A checkpoint leaves out side records that the horizon has passed, while their versions stay.
    SideRecordDroppedEarly,
    /// A batch of the feed is applied although the batch before it was lost.
    LostBatchTakenAsApplied,
    /// A log or a checkpoint from before a restore is taken to be of the present history.
    ForeignLogTrusted,
    /// A node answers at a fresh snapshot without confirming that its server holds the epoch.
    EpochUnconfirmed,
}

/// Each bug's name on the command line.
const NAMES: [(Bug, &str); 11] = [
    (Bug::AcknowledgedEarly, "acknowledged-early"),
    (Bug::FsyncSkipped, "fsync-skipped"),
    (Bug::ProofSkipped, "proof-skipped"),
    (Bug::OlderDiskVotes, "older-disk-votes"),
    (Bug::DeposedLeaderGrants, "deposed-leader-grants"),
    (Bug::FailedShardLeftOut, "failed-shard-left-out"),
    (Bug::HorizonOffByOne, "horizon-off-by-one"),
    (Bug::SideRecordDroppedEarly, "side-record-dropped-early"),
    (Bug::LostBatchTakenAsApplied, "lost-batch-taken-as-applied"),
    (Bug::ForeignLogTrusted, "foreign-log-trusted"),
    (Bug::EpochUnconfirmed, "epoch-unconfirmed"),
];

/// Whether this build has the bugs at all.
pub const ARE_BUILT_IN: bool = cfg!(debug_assertions);

// A planted bug shows that a check can fail: the simulation caught each of the seven that were
// measured within 2 to 91 seeds. All are off because they break the promises. Plant one only to
// test a check. See journal/simulation.md.
static IN_PROCESS: OnceLock<Bug> = OnceLock::new();
thread_local!(static IN_THREAD: Cell<Option<Bug>> = const { Cell::new(None) });

impl Bug {
    /// Whether the code should misbehave.
    #[inline]
    pub fn is_planted(self) -> bool {
        ARE_BUILT_IN && (IN_PROCESS.get() == Some(&self) || IN_THREAD.get() == Some(self))
    }

    /// Switches the bug on for the rest of this process's life, unless another is on already.
    pub fn plant(self) {
        let _ = IN_PROCESS.set(self);
    }

    /// Switches it on for this thread alone, so that other tests can run beside it.
    pub fn plant_in_thread(self) {
        IN_THREAD.set(Some(self));
    }
}

impl fmt::Display for Bug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        NAMES.iter().filter(|(bug, _)| bug == self).try_for_each(|(_, name)| f.write_str(name))
    }
}

impl FromStr for Bug {
    type Err = String;

    fn from_str(wanted: &str) -> Result<Bug, String> {
        if !ARE_BUILT_IN {
            return Err("a release build has no planted bugs; build with --profile checked".into());
        }
        let found = NAMES.iter().find(|(_, name)| *name == wanted).map(|(bug, _)| *bug);
        found.ok_or_else(|| {
            format!("no bug is called {wanted}; try {}", NAMES.map(|(_, name)| name).join(", "))
        })
    }
}
