//! The protocol between a backend and the relay, over a Unix socket in the data directory.
//!
//! Changes get no reply, so a short transaction costs one write and one read, at its commit. If the
//! relay cannot forward a change, it reports that at the next [`Call`] that depends on it. Any
//! later request cancels a pending call, and a late reply is recognised by its number.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use snapdex_link::{BackfillChunk, Token};
use snapdex_mvcc::{Command, Generation, Incarnation, RolledBackCommands, Snapshot};
use snapdex_protocol::status::BackfillProgress;
use snapdex_protocol::to_database::IndexCatalogueEntry;
use snapdex_relay::key_table::KeyRow;
use snapdex_schema::{IndexDefinition, Key, Row, TextOrder, Value};

use crate::catalogue::{CatalogueRow, FeedId};
use crate::index_projection::IndexProjection;
use crate::pg::transaction::RoleId;
use crate::pg::{BackendTransaction, DatabaseId, TableId};
use crate::waiver::Waiver;
use crate::xid::{PgSnapshot, Xid};

/// The socket is in a folder that base backups leave out.
pub const SOCKET: &str = "pg_stat_tmp/snapdex.sock";
pub const MAX_FRAME_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Comes first. A relay of another incarnation disconnects.
    Hello {
        incarnation: Incarnation,
        /// Every table that a later request names is in this database.
        database: DatabaseId,
    },
    /// The changes that follow are this writer's.
    Begin(Xid),
    Change(Generation, Command, Change),
    /// Rows of the build that the last [`Call::Create`] began.
    Backfill(BackfillChunk),
    /// How far that build has got.
    BackfillProgress(BackfillProgress),
    /// A checked row of the catalogue, for [`Call::CompleteCatalogue`].
    CatalogueRow(Box<CatalogueRow>),
    /// The commands from this one on are undone, with any build that was under way.
    RolledBack(Command),
    /// The transaction needs its snapshots no longer.
    Release,
    /// The transaction has aborted. This releases its snapshots too.
    Abort,
    /// The last call has been given up. Any other request says that too.
    GiveUp,
    /// The reply is the call's number, and a `Result` of the type that the call documents.
    Call(u64, Box<Call>),
}

/// A change, with the routing value of its row.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Version(Value, Row),
    SideRecord(Value, Key),
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// The generations of a table or a view, and those of the views that read it: `Vec<CaptureTarget>`.
    Captures(TableId),
    /// Answered with the `RewindAllowance`: how many changes a command may send in one go.
    Allowance,
    /// Whether all changes so far were passed on: `()`.
    Check,
    /// Makes the writer's changes durable, and leaves its outcome to the WAL: `Option<Commit>`.
    /// The backend waits for so long.
    Prepare(RolledBackCommands, Duration),
    /// Makes sure that the shards still have a prepared transaction's changes: `()`.
    Resume(Xid),
    /// The generation that answered, and the response's JSON: `(Generation, String)`.
    Search { target: SearchTarget, text_order: TextOrder, view: StatementSnapshot, body: String },
    /// The only call that a standby's worker takes, and no relay does. The response's JSON: `String`.
    SearchOnStandby(StandbySearch),
    /// Opens a token: `Token`.
    Export {
        view: StatementSnapshot,
        backend: BackendTransaction,
        role: RoleId,
        own_indexes: Vec<IndexCatalogueEntry>,
        own_drops: Vec<Generation>,
    },
    /// Holds a token's snapshot for this transaction too: `(PgSnapshot, Option<i32>)`, with the
    /// pid of the backend that exported it. A pin has none, and is kept until [`Request::Release`].
    Import(String, BackendTransaction),
    /// Registers the only snapshot that a transaction will have: `()`.
    Register(PgSnapshot, BackendTransaction),
    /// Closes tokens and releases builds, on any connection: `()`.
    Close { tokens: Vec<Token>, builds: Vec<Generation> },
    /// Makes a generation, and starts capturing for it: `(Generation, FeedId)`.
    Create {
        table: TableId,
        definition: IndexDefinition,
        projection: IndexProjection,
        owner: RoleId,
        /// The indexed tables that `owner` has.
        owned: Vec<TableId>,
        is_superuser: bool,
    },
    /// Completes the backfill, as this snapshot saw it: `(Snapshot, RewindAllowance)`.
    CompleteBackfill(PgSnapshot),
    /// Waits at most so long for a completed backfill to be ready, and says whether that is over: `bool`.
    /// The flag says whether another generation serves meanwhile, and no writer waits.
    AwaitReady(Generation, bool, Duration),
    /// Says that the rows so far are the whole catalogue at this snapshot: `()`.
    CompleteCatalogue {
        snapshot: PgSnapshot,
        /// The transactions that may have announced a change before it was taken, and not ended.
        committing: Vec<Xid>,
        /// Whether some table's index has yet to get its marks.
        lacks_marks: bool,
    },
    /// Passes on all the rows of `snapdex.keys`: `KeyTableEdit`.
    MergeKeys(Vec<KeyRow>),
    /// Says that that edit has committed, or that there is no such table: `()`.
    CompleteKeys { has_table: bool },
    /// Which other database has an index that is called so over HTTP: `Option<String>`.
    DatabaseWithIndex(String),
    /// Makes a table's index stale until it has been rebuilt, and fails its builds: `()`.
    Suspend(TableId, Option<Waiver>),
    /// Fails if the map has replaced this server, and waits while it cannot say: `()`.
    /// Before a commit, it names the transaction.
    ConfirmEpoch { writer: Option<Xid>, is_restoring: bool },
    /// Whether a table that has no capture target may be indexed all the same: `bool`.
    MayHaveStaleIndex,
    /// Fails unless the nodes have room for more replicas of a generation: `()`.
    AdmitReplicas {
        generation: Generation,
        replicas: u16,
        /// Unless a superuser asks, the table's owner, and the indexed tables that it has.
        owned: Option<(RoleId, Vec<TableId>)>,
    },
}

/// A generation that needs a table's changes, and the columns that it reads.
#[derive(Clone, Serialize, Deserialize)]
pub struct CaptureTarget {
    /// It is `NO_GENERATION` for a lost index, for which rows are only checked.
    pub generation: Generation,
    pub projection: IndexProjection,
}

/// A search of the generation that a standby's catalogue names.
#[derive(Clone, Serialize, Deserialize)]
pub struct StandbySearch {
    pub name: String,
    pub feed_id: FeedId,
    pub generation: Generation,
    pub text_order: TextOrder,
    pub view: StatementSnapshot,
    pub body: String,
}

/// What to search.
#[derive(Clone, Serialize, Deserialize)]
pub enum SearchTarget {
    /// The committed index of the table with this id and name.
    Committed(TableId, String, NewMapping),
    /// A generation that the caller has built.
    Own(Generation),
}

/// Whether a search may use a generation with another mapping, whose rebuild has committed after
/// its snapshot was taken. Searches at one snapshot must always give the same answer.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewMapping {
    Allowed,
    /// This generation has answered at that snapshot already.
    OnlyOf(Generation),
    Refused,
}

/// What a statement sees.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatementSnapshot {
    pub pg_snapshot: PgSnapshot,
    /// The transaction, if this is the only snapshot that it will ever have.
    pub only_snapshot_of: Option<BackendTransaction>,
    /// A later snapshot that shows the same rows, and should be searched instead.
    pub instead: Option<Snapshot>,
    /// The snapshot sees its own transaction's commands before this one, except those in `hidden`.
    pub command: Command,
    /// Own commands that were rolled back, or that the snapshot does not see.
    pub hidden: RolledBackCommands,
    /// Own commands that rewind a backfill to this snapshot.
    pub rewinds: Vec<Command>,
}

/// Appends `message`, with its length as a prefix.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; 4]);
    postcard::to_io(message, &mut *out).expect("plain data always encodes");
    let length = u32::try_from(out.len() - start - 4).unwrap_or(u32::MAX);
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// The first frame of `bytes` and what follows it, if it is all there.
pub fn split(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
}
