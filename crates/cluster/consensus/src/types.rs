//! The plain types of the public interface.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_protocol::status::RejoinObstacle;
use snapdex_protocol::{Flow, MemberId, Membership};

/// Names a Raft group, the same on all its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    /// Groups from this one up are *urgent*: their state is small, and other groups depend on them.
    /// Their checkpoints are copied at once, however many other copies are waiting or throttled.
    pub const FIRST_URGENT: GroupId = GroupId(1 << 63);

    /// The flow in which its leader sends entries.
    pub fn flow(self) -> Flow {
        Flow(self.0)
    }

    pub(crate) fn is_urgent(self) -> bool {
        self >= GroupId::FIRST_URGENT
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

/// Options for all the groups of a process.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether a leader hands over to the preferred member once that has caught up.
    pub return_to_preferred: bool,
    /// How much of each group's log is kept before its checkpoint, while some member lacks those
    /// entries.
    pub slack_bytes: u64,
    /// How fast checkpoints may be copied to this process, and how fast from it. 0 is no limit,
    /// and less than 64 KiB counts as that.
    pub copy_bytes_per_second: u64,
    /// Whether the groups have a witness, so that a majority can go on without a silent member. The
    /// caller must then answer [`Status::needs_attestation`]. All members must agree on this.
    pub has_witness: bool,
    /// The memory for the newest entries of all the logs. As much again may be taken by each of:
    /// peers' unread messages, entries that wait for the disk, and entries that wait for their callers.
    pub memory_bytes: usize,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            return_to_preferred: true,
            slack_bytes: 16 << 20,
            copy_bytes_per_second: 0,
            has_witness: false,
            memory_bytes: 256 << 20,
        }
    }
}

/// What a leader's caller would lose if leadership moved now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WorkAtRisk {
    /// Whether an index is being built. The leader then stays unless it is cut off or stopping.
    pub has_build: bool,
    /// The age of the oldest open transaction. A starved leader stays until it has been starved for longer.
    pub oldest_transaction: Duration,
}

/// What the caller knows of this member's past in a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StartMode {
    /// It is an initial member and has certainly never taken part, so it needs no recovery.
    New,
    /// It may have taken part, even if its disk does not show that. It must recover before it
    /// votes.
    Unknown,
    /// As `Unknown`, and the group is known to have committed this membership, which may not
    /// include this member. In that case the member waits until the leader adds it.
    ///
    /// A member whose log was ever deleted must join this way, with a membership no older than the
    /// one that removed it. Otherwise it counts as a member that has lost its disk.
    Joining(Membership),
}

/// A committed entry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its place in the log, from 1.
    pub index: u64,
    /// The term of the leader that logged it.
    pub term: u64,
    /// The term's nonce, in the entry with which its leader opened it.
    pub nonce: Option<u64>,
    /// What was proposed. It is empty in the entry with which each leader opens its term.
    pub data: Bytes,
}

/// The result of ReadIndex: proof that this member still led at some time after the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadIndex {
    /// The term in which it led.
    pub term: u64,
    /// Everything committed before it was asked is at or before this index.
    pub index: u64,
}

/// A member's term and leader, and whether it votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The newest term that it knows of.
    pub term: u64,
    /// Who leads in that term, if it knows.
    pub leader: Option<MemberId>,
    /// Whether it is a voter, and is known to hold all that it ever acknowledged.
    pub voting: bool,
    /// The same, even if it abstains.
    pub has_rejoined: bool,
    /// What keeps it from taking part, other than silent peers. After [`RejoinObstacle::Foreign`]
    /// the caller must give up its log and its state, and join again.
    pub obstacle: Option<RejoinObstacle>,
    /// Whether it is foreign because another log has all its commits, and those that it lacks.
    pub is_superseded: bool,
    /// Whether it has rejoined a group that an operator restored, or told to accept a loss.
    pub went_back: bool,
    /// If the group was restored when this folder was new: the entries of this term and of later
    /// ones came after that. Unlike `went_back`, it outlives a restart.
    pub restored_before_term: Option<u64>,
    /// Whether its log ends before the caller's checkpoint, or begins after it, or ends before the
    /// leader's begins. The caller can then not catch up until it has a peer's checkpoint.
    pub needs_checkpoint: bool,
    /// Whether it or a peer waits for [`Group::attest`](crate::Group::attest).
    pub needs_attestation: bool,
}

/// Whether the state of a caller whose data cannot be recomputed is known to have lost commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completeness {
    /// It knows of no loss, or an operator has accepted it.
    Complete,
    /// It has lost commits, and takes no more.
    LacksCommits {
        /// The last entry that it has applied.
        applied: u64,
        /// The last of those that must not be given up, or 0.
        needed: u64,
    },
    /// It cannot replay its log, but has looked through it. No entry between these two changes the
    /// answer, so a peer that has applied the first can give it.
    Unchanged {
        /// The last entry that may have changed it.
        since: u64,
        /// The last entry that was looked at. It is committed.
        through: u64,
    },
}

/// Marks the moment after which the witness must be asked, for one attestation.
#[derive(Clone, Copy, Debug)]
pub struct Challenge {
    pub(crate) number: u64,
    pub(crate) boot: u64,
    /// How many boots of peers had asked this boot for an attestation.
    pub(crate) askers: u64,
}

impl Challenge {
    /// Whether every boot that can use an answer to this challenge was running at the `earlier` one.
    pub fn repeats(self, earlier: Challenge) -> bool {
        (self.boot, self.askers) == (earlier.boot, earlier.askers)
    }
}

/// The state of a group's log and membership.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The last index that has been compacted from this member's log.
    pub base: u64,
    /// The last index that this member knows to be committed.
    pub commit: u64,
    /// The last index in its log.
    pub last: u64,
    /// The newest membership that this member knows to be committed.
    pub membership: Membership,
    /// Whether this member leads, and no change of membership logged so far can still take effect.
    pub is_settled: bool,
    /// Whether this member has promised to work with some partners only, because the rest were down.
    pub is_paired: bool,
    /// Whether it holds its partners' promises. Once they all do, one of them may restart.
    pub holds_promise: bool,
    /// On a leader, every member, itself included. Elsewhere it is empty.
    pub members: Vec<MemberProgress>,
}

/// What a leader knows of one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberProgress {
    /// Which member.
    pub id: MemberId,
    /// How much of the leader's log it has on disk.
    pub matched: u64,
    /// Whether it has answered lately.
    pub live: bool,
    /// Whether it is live and has all that was committed a moment ago.
    pub caught_up: bool,
    /// Whether it is live, and is known to hold all that it ever acknowledged.
    pub voting: bool,
}

/// This member does not lead the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this member does not lead its group; ask the leader")]
pub struct NotLeader {
    /// Who does, as far as it knows.
    pub hint: Option<MemberId>,
}

/// Why a proposal is not known to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// It was not logged, and never will be.
    #[error("this member does not lead its group; ask the leader")]
    NotLeader {
        /// Who leads, as far as this member knows.
        hint: Option<MemberId>,
    },
    /// It was logged, and then leadership was lost. It may yet commit.
    #[error("the leader changed before the entry was committed, so its fate is unknown")]
    Unknown,
}

/// Why the log cannot be opened, a group joined or a checkpoint fetched.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// The log's folder is unusable.
    #[error("cannot open the Raft log in {}", dir.display())]
    Log { dir: PathBuf, source: std::io::Error },
    /// The log is corrupt. Its files have been left as they were found.
    #[error("the Raft log in {} is damaged: {reason}", dir.display())]
    Damaged { dir: PathBuf, reason: String },
    /// The group cannot be joined as asked.
    #[error("cannot join group {group}: {reason}")]
    Join { group: GroupId, reason: String },
    /// A file transfer failed. It is safe to try again.
    #[error("cannot fetch a checkpoint from {peer}: {reason}")]
    Fetch { peer: String, reason: String },
}
