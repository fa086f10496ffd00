//! The requests that search nodes send to the database, through its link.
//!
//! Only the database knows which snapshots are open. A token is opaque to a node. It is a secret
//! that the database looks up, so it cannot be forged, or used after it has been closed.

use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{
    FeedBatch, FeedCursor, Incarnation, IncarnationNonce, Position, Serial, ShardId,
};
use snapdex_schema::{Error, ErrorKind, Result};

use crate::known_keys::KeyReport;
use crate::map::{KeyHash, MapId};
use crate::record::Epoch;
pub use crate::search_snapshot::{IndexCatalogueEntry, NO_GENERATION, SearchSnapshot};
use crate::status::{CleanupStatus, PinStatus, StoreReport};
use crate::{ClusterId, MemberId, requests};

/// How long a [`HorizonLease`] holds the horizon back, unless it is renewed.
pub const LEASE: Duration = Duration::from_secs(5);

requests! {
    GetFreshSnapshot = 1 => Result<(Epoch, SearchSnapshot), DatabaseError>;
    ResolveToken = 2 => Result<SearchSnapshot, DatabaseError>;
    PinSnapshot = 3 => Result<(Epoch, String), DatabaseError>;
    UnpinSnapshots = 4 => Result<(), DatabaseError>;
    ReadFeed = 5 => Result<FeedReply, DatabaseError>;
    GetStoreReport = 6 => StoreReport;
    ExchangeBookmark = 7 => Result<Option<FeedBookmark>, DatabaseError>;
    VoidAcknowledgements = 8 => Result<ReliedOn, DatabaseError>;
    GetLoggedSnapshot = 9 => Result<(Epoch, SearchSnapshot), DatabaseError>;
    HorizonLease = 10 => Result<LeaseReply, DatabaseError>;
    AdvanceHorizon = 11 => Result<Position, DatabaseError>;
    SetCleanup = 12 => Result<(), DatabaseError>;
    ListPins = 13 => Result<Vec<PinStatus>, DatabaseError>;
    ReleasePin = 14 => Result<(), DatabaseError>;
    GetTimeZone = 26 => Result<Option<Vec<u8>>, DatabaseError>;
    SpendFirstScrollId = 19 => Result<bool, DatabaseError>;
    SyncKeys = 181 => Result<KeyReport, DatabaseError>;
}

/// As [`ExchangeKeys`](crate::known_keys::ExchangeKeys), for the holder of the epoch. It includes the
/// keys in the database's tables, and releases the pins of those that have been revoked.
#[derive(Serialize, Deserialize)]
pub struct SyncKeys(pub MapId);

/// Asks for a snapshot that includes every commit that any client could have seen before now. The
/// reply is that only if its epoch is still the current one, which the caller must ask the map.
#[derive(Serialize, Deserialize)]
pub struct GetFreshSnapshot;

/// Asks for the rules of the zone with this IANA name, as a TZif file. There is none if the database
/// lacks that zone, or uses the rules that are built into the nodes.
#[derive(Serialize, Deserialize)]
pub struct GetTimeZone(pub String);

/// Asks for a snapshot that includes every commit that the feed has had. A connector's feed may be
/// behind its database, so this is not for searches. Its epoch must be confirmed in the same way.
#[derive(Serialize, Deserialize)]
pub struct GetLoggedSnapshot;

/// The length of every token.
pub const TOKEN_BYTES: usize = 32;
/// The most pins that all clients together may hold, and that one request may release.
pub const MAX_PINS: usize = 10_000;

/// The error for a token that is not open. It is the same whatever the reason.
pub fn token_is_not_open() -> Error {
    ErrorKind::SnapshotClosed.because(
        "the snapshot is not open: its transaction has ended or rolled back, its pin has \
         expired or been released, or the token is not one of ours",
    )
}

/// Asks for the snapshot behind a token, if it is still open.
#[derive(Serialize, Deserialize)]
pub struct ResolveToken {
    /// A transaction's token or a pin's.
    pub token: String,
    /// Keeps a pin for at least this much longer.
    pub keep_alive: Option<Duration>,
}

/// Pins a fresh snapshot. The reply is its token, with the epoch that the caller must confirm.
#[derive(Serialize, Deserialize)]
pub struct PinSnapshot {
    /// The index that the token names.
    pub index: String,
    /// The address of the client that asks, if it is known. Each has its own share of the pins.
    pub client: Option<IpAddr>,
    /// The scoped key with which it asks, if any. Revoking that releases the pin.
    pub key: Option<KeyHash>,
    /// How long the pin lasts, unless it is extended or released.
    pub keep_alive: Duration,
}

/// Records beside a scroll's pin that its first id has fetched a page. The reply is whether the
/// database is sure that the id has fetched no other.
#[derive(Serialize, Deserialize)]
pub struct SpendFirstScrollId {
    /// The pin's token.
    pub token: String,
    /// A random number for the client's request, so that a node can send this twice.
    pub nonce: u64,
}

/// Releases pins. Those that are not open are ignored.
#[derive(Serialize, Deserialize)]
pub struct UnpinSnapshots {
    /// The pins' tokens.
    pub tokens: Vec<String>,
}

/// Waits for the feed to pass a position, up to [`crate::to_node::LONG_POLL`].
#[derive(Serialize, Deserialize)]
pub struct ReadFeed {
    /// The place that the caller has reached.
    pub after: FeedCursor,
    /// The shards that it reads for, unless it wants every record. Commits to others are left out.
    pub shards: Option<Vec<ShardId>>,
}

/// Has the link disregard all that a shard has acknowledged so far, until the shard says it again.
/// A replica asks this before it attests, because its group may then go on without those changes.
#[derive(Serialize, Deserialize)]
pub struct VoidAcknowledgements {
    /// The shard.
    pub shard: ShardId,
}

/// The acknowledgements that [`VoidAcknowledgements`] came too late for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReliedOn {
    /// The nonce of the incarnation that answered. It has confirmed that it leads.
    pub nonce: IncarnationNonce,
    /// Commits that may be in no snapshot yet rely on this stream up to this change, if on any.
    pub mark: Option<(Incarnation, Serial)>,
}

/// A place that the database has reached. The nodes keep it, in case the stores forget.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedBookmark {
    /// The database's id.
    pub cluster: Option<ClusterId>,
    /// A nonce for each restore or loss that an operator had accepted by then, oldest first.
    pub accepted_losses: Vec<u64>,
    /// The end of the feed.
    pub cursor: FeedCursor,
    /// The acceptances in the node's earlier bookmarks that a later one has given up.
    pub abandoned_acceptances: Vec<u64>,
}

/// Shows the database a node's bookmark, and waits for a later one, up to
/// [`crate::to_node::LONG_POLL`]. The reply is empty if the node should keep the one that it has.
#[derive(Serialize, Deserialize)]
pub struct ExchangeBookmark {
    /// The node.
    pub node: MemberId,
    /// The last that it was given, in any run.
    pub bookmark: Option<FeedBookmark>,
}

/// Asks any store, leader or not, for its status.
#[derive(Serialize, Deserialize)]
pub struct GetStoreReport;

/// Asks the database to keep the horizon behind a node's fresh searches, like PostgreSQL's
/// `hot_standby_feedback`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HorizonLease {
    /// The node.
    pub node: MemberId,
    /// No fresh search that the node is running, or will run, has a snapshot before this position.
    pub oldest: Position,
    /// For how long the oldest has been running, if any is.
    pub searching_for: Option<Duration>,
}

/// What a node learns by renewing its [`HorizonLease`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseReply {
    /// No later fresh snapshot precedes this.
    pub present: Position,
    /// The state of cleanup.
    pub cleanup: CleanupStatus,
}

/// Waits, for up to [`LEASE`], until the horizon has advanced as far as open snapshots allow. The
/// reply is a position by which the feed has that horizon.
#[derive(Serialize, Deserialize)]
pub struct AdvanceHorizon;

/// Durably turns cleanup on or off, for the database and for every node.
#[derive(Serialize, Deserialize)]
pub struct SetCleanup {
    /// Whether cleanup runs by itself.
    pub automatic: bool,
}

/// Asks which pins are open.
#[derive(Serialize, Deserialize)]
pub struct ListPins;

/// Releases a pin for an operator, who has no token.
#[derive(Serialize, Deserialize)]
pub struct ReleasePin {
    /// Its [`PinStatus::id`].
    pub id: u64,
}

/// Why the database did not carry out a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DatabaseError {
    /// This store is not the leader, or does not hold the epoch. Try another.
    NotLeading,
    /// A final error, to be passed on to the client.
    Failed(Error),
}

impl From<Error> for DatabaseError {
    fn from(error: Error) -> Self {
        DatabaseError::Failed(error)
    }
}

/// A range of the feed, or the reason why the caller cannot have one.
#[derive(Debug, Serialize, Deserialize)]
pub enum FeedReply {
    /// What follows the caller's position. It is empty if nothing happened.
    Batch(FeedBatch),
    /// The feed is kept only after this place. A replica from before it must copy a peer.
    Trimmed(FeedCursor),
    /// The caller has followed a history that the database lacks. The database has confirmed that
    /// it leads, and its own feed ends at this place.
    Diverged(FeedCursor),
}
