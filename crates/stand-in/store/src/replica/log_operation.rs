//! The operations in the stores' log. An entry is a list of them.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use snapdex_link::{FeedTrim, Token};
use snapdex_mvcc::{Commit, Generation, Horizon, Incarnation, Position};
use snapdex_protocol::record::FolderId;

use super::large_commits::Spacing;

/// One change to the replicated state. A writer's id is unique within its incarnation.
#[derive(Serialize, Deserialize)]
pub enum LogOperation {
    /// What earlier releases logged in place of `IncarnationAbove`.
    Incarnation {
        random: u64,
    },
    /// A piece of a large commit. It does nothing until the rest has come.
    Stage {
        writer: u64,
        piece: Bytes,
    },
    /// The writer aborted after staging some pieces.
    Discard {
        writer: u64,
    },
    /// The commit point.
    Commit {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
    },
    /// What earlier releases logged in place of `CommitLarge`. It goes ahead of no other.
    CommitLater {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
        gap: u32,
    },
    /// Makes visible all large commits that reserved this position or an earlier one.
    Publish(Position),
    /// Pins the position at which it is applied.
    Pin {
        token: Token,
        index: String,
        keep_alive: Duration,
        created: SystemTime,
    },
    /// Raises a pin's `keep_alive`.
    ExtendPin {
        token: Token,
        keep_alive: Duration,
    },
    Unpin(Vec<Token>),
    TrimFeed(FeedTrim),
    /// A new horizon, which the feed carries to the shards.
    Horizon(Arc<Horizon>),
    SetCleanup {
        automatic: bool,
    },
    /// A new leader takes over. This aborts every writer that has not committed. The incarnation's
    /// number is higher than the last one's, and than that of `above`.
    IncarnationAbove {
        random: u64,
        above: Incarnation,
    },
    /// Makes the index stale that this generation serves, if any. No snapshot from this position on
    /// is searched in the generation, so later commits need not reach it.
    MarkStale(Generation),
    /// The nodes have seen commits that this log lacks, from the incarnation with this number or a
    /// later one.
    NoteLoss {
        since: u64,
    },
    /// An operator has restored the database, or has accepted a loss. The leader of `term` logs it.
    AcceptLoss {
        term: u64,
    },
    /// The commit point of a large commit, which takes effect at a position that it reserves.
    CommitLarge {
        writer: u64,
        last_piece: Bytes,
        for_feed: Option<Commit>,
        spacing: Spacing,
    },
    /// No more large commits may go ahead of those that reserved this position or an earlier one.
    WithdrawSpare(Position),
    /// The first operation of a new database, with a random number that tells it from any other.
    Found(FolderId),
}

impl LogOperation {
    pub fn encode(operations: &[LogOperation]) -> Bytes {
        postcard::to_stdvec(operations).expect("plain data always encodes").into()
    }

    /// The operations in an entry of the log. Raft's own entries are empty.
    pub fn decode(entry: &[u8]) -> Result<Vec<LogOperation>> {
        match entry {
            [] => Ok(Vec::new()),
            _ => postcard::from_bytes(entry).context("it is not a list of operations"),
        }
    }

    /// Whether an entry of the log may note a loss, or accept one.
    pub(super) fn may_concern_a_loss(entry: &[u8]) -> bool {
        let concerns = |it: &Self| matches!(it, Self::NoteLoss { .. } | Self::AcceptLoss { .. });
        Self::decode(entry).map_or(true, |operations| operations.iter().any(concerns))
    }

    /// Whether a log that has it must not be given up for one that lacks it.
    pub(super) fn is_irreplaceable(&self) -> bool {
        use LogOperation::{AcceptLoss, Commit, CommitLarge, CommitLater};
        match self {
            // A build's barrier is an empty commit, and a rollback sets off an automatic rebuild.
            Commit { last_piece, for_feed, .. } => !last_piece.is_empty() || for_feed.is_some(),
            _ => matches!(self, CommitLater { .. } | CommitLarge { .. } | AcceptLoss { .. }),
        }
    }

    /// Its approximate size in a log entry.
    pub fn size_bytes(&self) -> usize {
        64 + match self {
            LogOperation::Stage { piece, .. } => piece.len(),
            LogOperation::Commit { last_piece, .. }
            | LogOperation::CommitLater { last_piece, .. }
            | LogOperation::CommitLarge { last_piece, .. } => last_piece.len(),
            LogOperation::Unpin(tokens) => size_of_val(&tokens[..]),
            LogOperation::Horizon(horizon) => size_of_val(horizon.open()),
            _ => 0,
        }
    }
}
