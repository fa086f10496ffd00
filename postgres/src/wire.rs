//! What a backend says to the relay, over a Unix socket in the data directory.
//!
//! Changes get no answer, so a short transaction costs one write and one read, at its commit. If
//! the relay cannot pass a change on, it says so at the next [`Call`] that depends on it. A call is
//! given up when anything follows it, and its reply, should one come, is known by its number.

use serde::{Deserialize, Serialize};
use snapdex_link::Token;
use snapdex_mvcc::{Command, Generation, Incarnation, RolledBackCommands, Snapshot};
use snapdex_protocol::to_database::CatalogueEntry;
use snapdex_schema::{IndexDefinition, Key, Row, Value};

use crate::pg::{Backend, TableId};
use crate::shape::Shape;
use crate::xid::{PgSnapshot, Xid};

/// In a folder whose contents backups leave out.
pub const SOCKET: &str = "pg_stat_tmp/snapdex.sock";
pub const MAX_FRAME_BYTES: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// Comes first. A relay of another incarnation hangs up.
    Hello {
        incarnation: Incarnation,
        pid: i32,
    },
    /// The changes that follow are this writer's.
    Begin(Xid),
    Change(Generation, Command, Change),
    /// A row of the build that the last [`Call::Create`] began, and its routing value.
    Base(Value, Row),
    /// The commands from this one on are undone, with any build that was under way.
    RolledBack(Command),
    /// The transaction needs its snapshots no longer.
    Release,
    /// Nor will it ever commit.
    Abort,
    /// Its reply is the number, and a `Result` of what the call names.
    Call(u64, Call),
}

/// A change, with the routing value of its row.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Version(Value, Row),
    SideRecord(Value, Key),
}

#[derive(Serialize, Deserialize)]
pub enum Call {
    /// Which generations want to hear of changes to a table: `Vec<Capture>`.
    Captures(TableId),
    /// Whether all changes so far were passed on: `()`.
    Check,
    /// Makes the writer's changes durable, and leaves its outcome to the WAL: `Option<Commit>`.
    Prepare(RolledBackCommands),
    /// Makes sure that the shards still have a prepared transaction's changes: `()`.
    Resume(Xid),
    /// The response's JSON: `String`.
    Search { target: Target, view: View, body: String },
    /// Opens a token: `Token`.
    Export { view: View, own_indexes: Vec<CatalogueEntry>, own_drops: Vec<Generation> },
    /// Holds a token's snapshot for this transaction too: `(PgSnapshot, Option<i32>)`, with the
    /// pid of the backend that exported it. A pin has none, and is kept until [`Request::Release`].
    Import(String, Backend),
    /// Tells of the only snapshot that a transaction will have: `()`.
    Register(PgSnapshot, Backend),
    /// Closes tokens and lets go of builds, on any connection: `()`.
    Close { tokens: Vec<Token>, builds: Vec<Generation> },
    /// Makes a generation, and starts capturing for it: `(Generation, Origin)`.
    Create { table: TableId, definition: IndexDefinition, shape: Shape, is_superuser: bool },
    /// Completes the base, as this snapshot saw it: `Snapshot`.
    CompleteBase(PgSnapshot),
}

/// One generation, and how to feed it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Capture {
    pub generation: Generation,
    pub shape: Shape,
}

/// What to search.
#[derive(Clone, Serialize, Deserialize)]
pub enum Target {
    /// The committed index of the table with this id and name.
    Committed(TableId, String),
    /// A generation that the caller has built.
    Own(Generation),
}

/// What a statement sees.
#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    pub seen: PgSnapshot,
    /// Who has it, if it is the only snapshot that they will ever have.
    pub only_of: Option<Backend>,
    /// A later snapshot that shows the same rows, and is to be used for it.
    pub instead: Option<Snapshot>,
    /// Of its own transaction it sees the commands before this,
    pub command: Command,
    /// except these.
    pub hidden: RolledBackCommands,
}

/// Appends `message`, behind its length.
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
