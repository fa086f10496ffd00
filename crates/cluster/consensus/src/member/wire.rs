//! The messages between the members of a group.
//!
//! The `raft` crate has one message type with every field. It trusts that message, and panics when
//! it is invalid. So the crate's messages are never sent. These are sent instead, with only the
//! fields that each kind needs, and they are converted to the crate's type only if they are well
//! formed.

use std::collections::BTreeSet;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};
use snapdex_protocol::fitness::{LeaderFitness, UnfitReason};
use snapdex_protocol::{MemberId, Membership};

use super::history::{History, Lineage, TermStart};
use super::log_id::{LogId, MAX_NUMBER};

/// A value that a peer must quote, to prove that its message is not from an earlier boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootNonce {
    pub boot: u64,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MessageEnvelope {
    /// The sender's nonce for the receiver to quote.
    pub nonce: BootNonce,
    /// The receiver's nonce, as the sender last saw it.
    pub quoted: Option<BootNonce>,
    pub voting: bool,
    pub body: MessageBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MessageBody {
    /// Exchanges the nonces, and shows the sender's history.
    Hello {
        wants_reply: bool,
        greeting: Box<Greeting>,
    },
    /// A restarted member asks for a report.
    Ask {
        round: u64,
        wants_attestation: bool,
    },
    Report(Box<RejoinReport>),
    Pairing(PartnerPromiseMessage),
    Raft {
        term: u64,
        message: RaftMessage,
    },
    /// The leader's commit index, limited to where the receiver's log is known to match.
    Commit {
        term: u64,
        index: u64,
        /// Whether the leader waits for `CommitSaved`.
        is_awaited: bool,
    },
    /// The sender's disk has this commit index. See `saved_commits.rs`.
    CommitSaved {
        index: u64,
    },
    /// The leader's own disk has its log up to this entry of its term, and it is a majority together
    /// with the receiver. See `saved_commits.rs`.
    LeaderSaved(LogId),
    /// Every member has the leader's log up to this index, so the receiver may compact its own up
    /// to there.
    Everywhere {
        index: u64,
    },
    /// A follower sends this with each answer to a heartbeat.
    Fitness(LeaderFitnessReport),
    /// Asks whether the receiver is still in `term`. ReadIndex and the recount of votes use it.
    Poll {
        term: u64,
        round: u64,
    },
    PollReply {
        term: u64,
        round: u64,
    },
}

/// What a peer needs to know before it exchanges anything else with a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    pub history: History,
    /// If the sender holds a pairing promise from the receiver, the history that came with it. In a
    /// group that has a witness, the sender must also have attested.
    pub promised: Option<History>,
    pub standing: HistoryStanding,
}

/// Whether a member's history is known to have lost commits. See `missing_commits.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryStanding {
    /// Its caller is still replaying the log.
    Unknown,
    /// It is not, so it counts against other histories.
    Sound,
    LacksCommits,
    /// It lacks commits, and would lose nothing by giving way to a peer's log.
    Superseded,
    /// Its caller cannot replay the log. It is as sound as it was at the entry with this index.
    UnchangedSince(u64),
}

/// How good a leader a member would be.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LeaderFitnessReport {
    pub fitness: LeaderFitness,
    /// Why it is backing off from leadership, if it is.
    pub backoff: Option<UnfitReason>,
    /// Whether its process is about to end.
    pub is_stopping: bool,
    /// Whether its caller has much of the log still to apply.
    pub is_catching_up: bool,
}

/// What a member tells one that has restarted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RejoinReport {
    /// The round of the request that this answers.
    pub round: u64,
    /// The highest term that the sender knows of.
    pub term: u64,
    /// The last entry of its log.
    pub last: LogId,
    /// Its role in that term.
    pub role: RejoinRole,
    /// Whether its own log makes it a voter.
    pub is_voter: bool,
    /// The memberships that it knows.
    pub known_membership: KnownMembership,
    /// The promise that it holds from an earlier boot of the member that asks.
    pub promise: Option<ExclusivePartnerPromise>,
    /// What it knows of its log's past.
    pub condition: LogCondition,
    /// Whether it will neither lead nor send its log for now.
    pub is_abstaining: bool,
    /// An attestation that is younger than the boot of the member that asks.
    pub attestation: Option<Attestation>,
}

/// What a member has found by comparing its log with what the group's witness knows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attestation {
    /// The log up to this entry has everything that the witness relies on.
    pub needed: LogId,
    /// The members that the group has, or is gaining or losing, as far as the witness knows.
    pub members: Vec<MemberId>,
}

/// What a member knows of its log's past. It is kept only in groups that wait after a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogCondition {
    /// It has no sign of having lost anything.
    Whole,
    /// It started with no log, and has not recovered since.
    Lost,
    /// Its folder is a copy, such as a backup, and it has not recovered since.
    Copied,
    /// It has recovered in a restore of which the boot that asks is part, and its log is still as it
    /// was copied.
    Restored,
}

/// A member's promise to take part in Raft with its partners only, from now on. See `partner_promises.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExclusivePartnerPromise {
    /// Chosen at random by the partner that holds it, and never used twice.
    pub id: u64,
    /// The member's term when it gave the promise.
    pub term: u64,
    /// The last entry of its log at that time.
    pub last: LogId,
    /// The member and its partners, which are a majority.
    pub partners: BTreeSet<MemberId>,
}

/// How a promise is given and taken back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartnerPromiseMessage {
    /// `membership` is the entry that made the sender's membership.
    RequestPromise {
        id: u64,
        membership: LogId,
        partners: BTreeSet<MemberId>,
    },
    /// With the sender's history, which tells the promise's `last` from an entry of another history.
    Promise(ExclusivePartnerPromise, Box<History>),
    Withdraw {
        id: u64,
    },
    /// The sender does not hold this promise, and never will.
    Release {
        id: u64,
    },
}

/// What one member knows of its group's membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownMembership {
    /// The newest membership that it knows to be committed.
    pub settled: Membership,
    /// The uncommitted membership that follows it in the log, if any.
    pub pending: Option<Membership>,
}

/// A member's role, as far as the rejoin rule is concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RejoinRole {
    /// It does not know its own `min_term` yet.
    Recovering,
    /// It takes part in Raft, and does not lead.
    Follower,
    /// It leads.
    Leader,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RaftMessage {
    /// Each entry is a term and data. `memberships` has the membership changes among them, and
    /// `starts` the terms that begin among them.
    Append {
        after: LogId,
        entries: Vec<(u64, Bytes)>,
        memberships: Vec<Membership>,
        starts: Vec<TermStart>,
        commit: u64,
    },
    Appended {
        index: u64,
    },
    Rejected {
        index: u64,
        hint: LogId,
    },
    Heartbeat {
        commit: u64,
    },
    HeartbeatReply,
    /// The leader's log starts after `base`, which is too late for the receiver.
    Snapshot {
        base: LogId,
        membership: Membership,
        lineage: Lineage,
    },
    PreVote {
        last: LogId,
    },
    PreVoteReply {
        granted: bool,
    },
    Vote {
        last: LogId,
        transfer: bool,
    },
    VoteReply {
        granted: bool,
    },
    TimeoutNow,
}

/// The terms that travel with a leader's message.
pub enum SentTerms {
    /// Those that begin among an append's entries.
    Starts(Vec<TermStart>),
    /// All those of a snapshot.
    Lineage(Lineage),
}

impl ExclusivePartnerPromise {
    /// Whether an honest member could give it.
    pub fn is_well_formed(&self) -> bool {
        self.term < MAX_NUMBER && self.last.fits(self.term) && self.partners.len() > 1
    }
}

impl RejoinReport {
    /// Whether an honest member could send it.
    pub fn is_well_formed(&self) -> bool {
        let KnownMembership { settled, pending } = &self.known_membership;
        self.term < MAX_NUMBER
            && self.last.fits(self.term)
            && self.promise.as_ref().is_none_or(ExclusivePartnerPromise::is_well_formed)
            && self.attestation.as_ref().is_none_or(|it| it.needed.fits(self.term))
            && pending.iter().chain([settled]).all(|membership| fits(membership, MAX_NUMBER - 1))
    }
}

/// Whether a log of `term` could have `membership`.
fn fits(membership: &Membership, term: u64) -> bool {
    membership.is_well_formed()
        && LogId { term: membership.term, index: membership.index }.fits(term)
}

impl MessageBody {
    /// Whether it is part of electing, replicating or confirming, as opposed to rejoining.
    pub fn is_raft(&self) -> bool {
        !matches!(self, Self::Hello { .. } | Self::Ask { .. } | Self::Report(_) | Self::Pairing(_))
    }
}

impl MessageEnvelope {
    /// Whether it only tells a follower the commit index, and no commit waits for that.
    pub fn is_commit_notice(&self) -> bool {
        matches!(self.body, MessageBody::Commit { is_awaited: false, .. })
    }

    /// Whether it is an append, with or without entries.
    pub fn is_append(&self) -> bool {
        matches!(self.body, MessageBody::Raft { message: RaftMessage::Append { .. }, .. })
    }

    /// Roughly its size, in memory or on the wire.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.entry_bytes()
    }

    /// The part of that which is entries.
    pub fn entry_bytes(&self) -> usize {
        let entries = match &self.body {
            MessageBody::Raft { message: RaftMessage::Append { entries, .. }, .. } => {
                entries.as_slice()
            }
            _ => &[],
        };
        size_of_val(entries) + entries.iter().map(|e| e.1.len()).sum::<usize>()
    }
}

impl RaftMessage {
    /// Whether it is a follower's answer to its leader.
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Appended { .. } | Self::Rejected { .. } | Self::HeartbeatReply)
    }

    /// Whether it depends on the sender's disk, and so must wait until that is synced.
    ///
    /// A pre-vote is not saved, but it says that a vote could be. If a member whose disk hangs granted
    /// them, a candidate that cannot win would begin term after term, and reset the others' timers.
    pub fn requires_sync(&self) -> bool {
        matches!(
            self,
            Self::Appended { .. }
                | Self::Vote { .. }
                | Self::VoteReply { .. }
                | Self::PreVoteReply { granted: true }
        )
    }

    /// Whether an honest member could send it in `term`, whatever the receiver's state.
    pub fn is_well_formed(&self, term: u64) -> bool {
        let fields_fit = match self {
            Self::Append { after, entries, memberships, starts, .. } => {
                let terms = entries.iter().map(|entry| entry.0);
                after.fits(term)
                    && starts.iter().all(|start| start.term > 0)
                    && memberships.iter().all(|membership| fits(membership, term))
                    && memberships.is_sorted_by(|earlier, later| earlier.index < later.index)
                    && [after.term.max(1)].into_iter().chain(terms).chain([term]).is_sorted()
            }
            Self::Rejected { index, hint } => *index < MAX_NUMBER && hint.index < MAX_NUMBER,
            Self::Snapshot { base, membership, lineage } => {
                base.fits(term)
                    && lineage.fits(*base)
                    && fits(membership, term)
                    && (1..=base.index).contains(&membership.index)
            }
            Self::PreVote { last } | Self::Vote { last, .. } => last.fits(term),
            _ => true,
        };
        fields_fit && (1..MAX_NUMBER).contains(&term)
    }

    /// Takes out the memberships, of which the crate knows nothing.
    pub fn take_memberships(&mut self) -> Option<Vec<Membership>> {
        match self {
            Self::Append { memberships, .. } => Some(std::mem::take(memberships)),
            Self::Snapshot { membership, .. } => Some(vec![std::mem::take(membership)]),
            _ => None,
        }
    }

    /// Takes out the terms' nonces, of which the crate knows nothing either.
    pub fn take_terms(&mut self) -> Option<SentTerms> {
        match self {
            Self::Append { starts, .. } => Some(SentTerms::Starts(std::mem::take(starts))),
            Self::Snapshot { lineage, .. } => Some(SentTerms::Lineage(std::mem::take(lineage))),
            _ => None,
        }
    }

    /// The crate's message, with what it needs of the memberships and the lineage of the log that
    /// it was read from.
    pub fn from_raft(
        mut message: eraftpb::Message,
        logged: &[Membership],
        lineage: &Lineage,
    ) -> Option<Self> {
        let log_id = LogId { term: message.log_term, index: message.index };
        let commit = message.commit;
        let granted = !message.reject;
        Some(match message.get_msg_type() {
            MessageType::MsgAppend => {
                let indexes = log_id.index + 1..=log_id.index + message.entries.len() as u64;
                let memberships =
                    logged.iter().filter(|m| indexes.contains(&m.index)).cloned().collect();
                let entries = message.take_entries().into_iter().map(|e| (e.term, e.data));
                let terms =
                    lineage.terms_through(log_id.index)..lineage.terms_through(*indexes.end());
                let starts = lineage.starts()[terms].into();
                Self::Append {
                    after: log_id,
                    entries: entries.collect(),
                    memberships,
                    starts,
                    commit,
                }
            }
            MessageType::MsgAppendResponse if granted => Self::Appended { index: message.index },
            MessageType::MsgAppendResponse => {
                let hint = LogId { term: message.log_term, index: message.reject_hint };
                Self::Rejected { index: message.index, hint }
            }
            MessageType::MsgHeartbeat => Self::Heartbeat { commit },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatReply,
            MessageType::MsgSnapshot => {
                let metadata = message.get_snapshot().get_metadata();
                let base = LogId { term: metadata.term, index: metadata.index };
                let membership = logged.iter().rfind(|m| m.index <= base.index)?.clone();
                Self::Snapshot { base, membership, lineage: lineage.through(base.index) }
            }
            MessageType::MsgRequestPreVote => Self::PreVote { last: log_id },
            MessageType::MsgRequestPreVoteResponse => Self::PreVoteReply { granted },
            MessageType::MsgRequestVote => {
                Self::Vote { last: log_id, transfer: message.context == raft::CAMPAIGN_TRANSFER }
            }
            MessageType::MsgRequestVoteResponse => Self::VoteReply { granted },
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            _ => return None,
        })
    }

    /// The crate's message for the member `to`, less its sender and term.
    pub fn into_raft(self, to: MemberId) -> eraftpb::Message {
        let mut m = eraftpb::Message { to: to.0, ..Default::default() };
        m.msg_type = match self {
            Self::Append { after, entries, commit, .. } => {
                (m.log_term, m.index, m.commit) = (after.term, after.index, commit);
                let entry = |((term, data), index)| eraftpb::Entry {
                    index,
                    term,
                    data,
                    ..Default::default()
                };
                m.entries = entries.into_iter().zip(after.index + 1..).map(entry).collect();
                MessageType::MsgAppend
            }
            Self::Appended { index } => {
                m.index = index;
                MessageType::MsgAppendResponse
            }
            Self::Rejected { index, hint } => {
                (m.reject, m.index, m.log_term, m.reject_hint) =
                    (true, index, hint.term, hint.index);
                MessageType::MsgAppendResponse
            }
            Self::Heartbeat { commit } => {
                m.commit = commit;
                MessageType::MsgHeartbeat
            }
            Self::HeartbeatReply => MessageType::MsgHeartbeatResponse,
            Self::Snapshot { base, .. } => {
                m.set_snapshot(snapshot(base, to));
                MessageType::MsgSnapshot
            }
            Self::PreVote { last } => {
                (m.log_term, m.index) = (last.term, last.index);
                MessageType::MsgRequestPreVote
            }
            Self::PreVoteReply { granted } => {
                m.reject = !granted;
                MessageType::MsgRequestPreVoteResponse
            }
            Self::Vote { last, transfer } => {
                (m.log_term, m.index) = (last.term, last.index);
                if transfer {
                    m.context = Bytes::from_static(raft::CAMPAIGN_TRANSFER);
                }
                MessageType::MsgRequestVote
            }
            Self::VoteReply { granted } => {
                m.reject = !granted;
                MessageType::MsgRequestVoteResponse
            }
            Self::TimeoutNow => MessageType::MsgTimeoutNow,
        };
        m
    }
}

/// Raft's snapshot of a log that starts after `base`. It has no data: files travel separately.
/// So does the membership, but the crate refuses a snapshot that does not name its receiver.
pub fn snapshot(base: LogId, to: MemberId) -> eraftpb::Snapshot {
    let mut snapshot = eraftpb::Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (base.term, base.index);
    metadata.mut_conf_state().voters.push(to.0);
    snapshot
}
