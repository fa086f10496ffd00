//! The open tokens and pins.
//!
//! `snapdex.snapshot()` draws a token, and writes what it stands for to the WAL. That message follows
//! every commit that its snapshot includes, so it can be placed in the feed as soon as it is decoded.
//! A token of any other server, such as a deposed primary's successor or a copy, never arrives.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use serde::Deserialize;
use snapdex_link::Token;
use snapdex_mvcc::Snapshot;
use snapdex_protocol::to_database::IndexCatalogueEntry;
use snapdex_relay::backend::{BackendTransaction, RoleId};
use snapdex_relay::commit_order::CommitOrder;
use snapdex_relay::held_snapshots::{HeldSnapshots, ORPHANED_PIN_TIMEOUT, SnapshotOwner};
use snapdex_relay::xid::Xid;
use snapdex_schema::{Error, ErrorKind, Result};

use crate::catalogue::{Catalogue, TableId};
use crate::own_edits::{OwnEdits, TableEdits};
use crate::probe::{Probe, read_snapshot};

/// The text of all open transactions' edits together.
const MAX_EDIT_BYTES: usize = 512 << 20;
/// So many tokens of each lock are opened even if another transaction has used up its role's share.
const GUARANTEED_TOKENS: usize = 16;

/// What `snapdex.issue_token` emits.
#[derive(Deserialize)]
pub struct TokenMessage {
    token: String,
    pid: i32,
    role: RoleId,
    snapshot: String,
    own: Option<Xid>,
    searched: Option<TableId>,
    is_single_use: bool,
    catalogue: Catalogue,
    rewritten: Vec<TableId>,
    #[serde(default)]
    outdated: Vec<TableId>,
    /// The transactions whose locks on the searched table it has waited for.
    #[serde(default)]
    migrations: Vec<Xid>,
    edits_id: Option<String>,
    edits: Option<BTreeMap<TableId, TableEdits>>,
    #[serde(skip)]
    bytes: usize,
}

/// What a token or a pin sees, apart from the commits.
#[derive(Clone, Default)]
pub struct Sight {
    pub catalogue: Arc<Catalogue>,
    pub edits: Option<Arc<OwnEdits>>,
    /// The tables that have been rewritten since the snapshot.
    pub rewritten: Vec<TableId>,
    /// Those of which its transaction's SQL may still have former partitions or labels.
    pub outdated: Vec<TableId>,
    /// The table that it may search through `dblink`.
    pub searched: Option<TableId>,
    /// Whether it is for the first search at its snapshot, and for no other.
    pub is_single_use: bool,
}

pub struct Tokens {
    pub holds: HeldSnapshots,
    /// By the key of the lock that keeps each open.
    issued: BTreeMap<i32, HashMap<Token, Result<Sight>>>,
    pins: HashMap<Token, Sight>,
    edits: HashMap<String, Weak<OwnEdits>>,
}

impl TokenMessage {
    pub fn parse(json: &[u8]) -> serde_json::Result<TokenMessage> {
        Ok(TokenMessage { bytes: json.len(), ..serde_json::from_slice(json)? })
    }
}

/// The key of the advisory lock that keeps this token open, if it is a transaction's.
pub fn lock_of(token: &str) -> Option<i32> {
    u32::from_str_radix(token.get(..8)?, 16).ok().map(u32::cast_signed)
}

impl Tokens {
    pub fn new() -> Tokens {
        Tokens {
            holds: HeldSnapshots::new(|_| true),
            issued: BTreeMap::new(),
            pins: HashMap::new(),
            edits: HashMap::new(),
        }
    }

    /// Opens a token. Every commit that precedes its message must be in `order`.
    pub fn open(&mut self, message: TokenMessage, order: &CommitOrder, latest: &Probe) {
        if let Some((token, lock)) = Token::parse(&message.token).zip(lock_of(&message.token)) {
            let sight = self.hold(token, lock, message, order, latest);
            self.issued.entry(lock).or_default().insert(token, sight);
        }
    }

    fn hold(
        &mut self,
        token: Token,
        lock: i32,
        message: TokenMessage,
        order: &CommitOrder,
        latest: &Probe,
    ) -> Result<Sight> {
        let TokenMessage { pid, role, searched, catalogue, rewritten, edits, bytes, .. } = message;
        if self.issued.get(&lock).is_some_and(|it| it.len() >= GUARANTEED_TOKENS) {
            self.holds.expect_room(role)?;
        }
        let pg_snapshot = read_snapshot(&message.snapshot, message.own);
        let pg_snapshot = pg_snapshot.ok_or_else(Token::not_open_error)?;
        if message.migrations.iter().any(|&it| order.has(it) && !pg_snapshot.includes(it)) {
            return Err(ErrorKind::SnapshotClosed.because(
                "this search has waited for a transaction that locked its table and changed rows; try again",
            ));
        }
        let feed_snapshot = order.to_feed_snapshot(&pg_snapshot, &latest.snapshot)?;
        let edits =
            message.edits_id.map(|id| self.edits(id, message.own, edits, bytes)).transpose()?;
        if let Some(edits) = &edits {
            edits.is_exported.fetch_or(searched.is_none(), Relaxed);
        }
        let backend = BackendTransaction { pid, transaction: lock.cast_unsigned() };
        let owner =
            SnapshotOwner::Transaction { backend, role, own_indexes: vec![], own_drops: vec![] };
        self.holds.add(token, pg_snapshot, feed_snapshot, owner);
        let is_latest = catalogue == *latest.catalogue;
        let catalogue = if is_latest { latest.catalogue.clone() } else { Arc::new(catalogue) };
        let TokenMessage { outdated, is_single_use, .. } = message;
        Ok(Sight { catalogue, edits, rewritten, outdated, searched, is_single_use })
    }

    /// Only the first token with a state of the edits carries them.
    fn edits(
        &mut self,
        id: String,
        transaction: Option<Xid>,
        carried: Option<BTreeMap<TableId, TableEdits>>,
        bytes: usize,
    ) -> Result<Arc<OwnEdits>> {
        let Some(tables) = carried else {
            return self.edits.get(&id).and_then(Weak::upgrade).ok_or_else(|| {
                ErrorKind::SnapshotClosed
                    .because("the connector no longer has this transaction's edits; begin it again")
            });
        };
        let held = self.edits.values().filter_map(Weak::upgrade).map(|it| it.bytes);
        if held.sum::<usize>() + bytes > MAX_EDIT_BYTES {
            return Err(ErrorKind::Overloaded
                .because("too many open transactions are searching their own edits; try again"));
        }
        let edits = Arc::new(OwnEdits::new(transaction, tables, bytes));
        self.edits.insert(id, Arc::downgrade(&edits));
        Ok(edits)
    }

    pub fn all_edits(&self) -> Vec<Arc<OwnEdits>> {
        self.edits.values().filter_map(Weak::upgrade).collect()
    }

    pub fn add_pin(&mut self, token: Token, catalogue: Arc<Catalogue>) {
        self.pins.insert(token, Sight { catalogue, ..Sight::default() });
    }

    /// What a token sees, if it is a pin or its lock is among the `held`.
    pub fn sight(&self, text: &str, held: &[i32]) -> Result<Sight, Error> {
        let found = Token::parse(text).and_then(|token| match self.pins.get(&token) {
            Some(sight) => Some(Ok(sight.clone())),
            None => {
                let lock = lock_of(text).filter(|lock| held.contains(lock))?;
                self.issued.get(&lock)?.get(&token).cloned()
            }
        });
        found.unwrap_or_else(|| Err(Token::not_open_error()))
    }

    pub fn locks(&self) -> BTreeSet<i32> {
        self.issued.keys().copied().collect()
    }

    /// Lets go of idle pins whose indexes are gone.
    pub fn release_orphaned_pins(
        &mut self,
        indexes_at: impl Fn(&Catalogue, &Snapshot) -> Vec<IndexCatalogueEntry>,
    ) {
        self.holds.release_orphaned_pins(ORPHANED_PIN_TIMEOUT, |token, hold| {
            let sight = self.pins.get(&token);
            sight.map_or(Vec::new(), |it| indexes_at(&it.catalogue, &hold.feed_snapshot))
        });
    }

    /// Closes the tokens of these locks, and the pins that have expired.
    pub fn sweep(&mut self, released: BTreeSet<i32>) {
        let closed = released.iter().filter_map(|lock| self.issued.remove(lock));
        closed.flat_map(HashMap::into_keys).for_each(|token| self.holds.close(token));
        self.edits.retain(|_, edits| edits.strong_count() > 0);
        self.holds.sweep();
        self.pins.retain(|token, _| self.holds.contains(*token));
    }
}
