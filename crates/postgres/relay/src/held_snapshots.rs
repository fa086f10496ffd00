//! The snapshots that the relay holds open: transactions' tokens, pins, and imports of either.
//!
//! Each keeps its own span of the feed and no more. None outlives the incarnation.
//!
//! A transaction can take any of them over, so `VACUUM` must be kept away too. For a token, the
//! backend that made it does that, which affects only its own database. A pin has no backend, and
//! needs the relay's slot, which affects the whole server.

use std::collections::HashMap;
use std::time::{Duration, Instant};

pub use snapdex_link::ORPHANED_PIN_TIMEOUT;
use snapdex_link::{PinDeadlines, Token, is_orphaned_pin};
use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::status::{OpenSnapshot, PinStatus};
use snapdex_protocol::to_database::{
    IndexCatalogueEntry, PinSnapshot, SearchSnapshot, SpendFirstScrollId,
};
use snapdex_schema::{ErrorKind, Result};

use crate::backend::{BackendTransaction, RoleId};
use crate::xid::{PgSnapshot, Xid};

/// The memory for the tokens of all transactions together. One role can take half of it.
const MAX_TOKEN_BYTES: usize = 128 << 20;
/// The memory of a held snapshot apart from its lists, including its hash table entries.
const BYTES_PER_HOLD: usize = 1024;

/// Every held snapshot, by its token.
pub struct HeldSnapshots {
    /// Whether a process is still in a transaction.
    is_running: fn(BackendTransaction) -> bool,
    holds: HashMap<Token, HeldSnapshot>,
    deadlines: PinDeadlines,
    last_pin: u64,
    /// The pins that were released because their indexes are gone, each with those names. Their clients
    /// are told so, until the pins would have expired.
    orphans: HashMap<Token, String>,
    /// No held snapshot that needs the slot has an `xmin` before this.
    xmin: Option<Xid>,
    /// The memory of the tokens of each role that has any.
    token_bytes: HashMap<RoleId, usize>,
}

/// One held snapshot.
pub struct HeldSnapshot {
    /// The snapshot as PostgreSQL has it.
    pub pg_snapshot: PgSnapshot,
    /// The same snapshot in the feed.
    pub feed_snapshot: Snapshot,
    /// Who holds it.
    pub holder: SnapshotOwner,
    /// When it was opened.
    pub since: Instant,
}

/// Who holds a snapshot.
pub enum SnapshotOwner {
    /// A client of the HTTP API.
    Pin {
        /// The number by which an operator knows it.
        id: u64,
        /// The index that it was opened on.
        index: String,
    },
    /// A transaction that is importing a pin, and has yet to set its own `xmin`.
    Importer {
        /// Its process.
        pid: i32,
    },
    /// A transaction's token, with the indexes that the transaction has built or dropped and not
    /// committed.
    Transaction {
        /// The transaction.
        backend: BackendTransaction,
        /// The role that its memory is charged to.
        role: RoleId,
        /// The indexes that it has built or altered.
        own_indexes: Vec<IndexCatalogueEntry>,
        /// The committed generations that it has dropped or altered.
        own_drops: Vec<Generation>,
    },
}

impl HeldSnapshots {
    /// Holds nothing yet. `is_running` says whether a process is still in a transaction.
    pub fn new(is_running: fn(BackendTransaction) -> bool) -> HeldSnapshots {
        HeldSnapshots {
            is_running,
            holds: HashMap::new(),
            deadlines: PinDeadlines::default(),
            last_pin: 0,
            orphans: HashMap::new(),
            xmin: None,
            token_bytes: HashMap::new(),
        }
    }

    /// Holds a snapshot under `token`.
    pub fn add(
        &mut self,
        token: Token,
        pg_snapshot: PgSnapshot,
        feed_snapshot: Snapshot,
        holder: SnapshotOwner,
    ) {
        let hold = HeldSnapshot { pg_snapshot, feed_snapshot, holder, since: Instant::now() };
        self.xmin = self.xmin.into_iter().chain(hold.slot_xmin()).min();
        if let Some((role, bytes)) = hold.token_bytes() {
            *self.token_bytes.entry(role).or_default() += bytes;
        }
        self.holds.insert(token, hold);
    }

    /// Fails if the role's tokens have as much memory as is still free. So no role can use up
    /// another's.
    pub fn expect_room(&self, role: RoleId) -> Result<()> {
        let free_bytes = MAX_TOKEN_BYTES.saturating_sub(self.token_bytes.values().sum());
        if self.token_bytes.get(&role).copied().unwrap_or(0) < free_bytes {
            return Ok(());
        }
        Err(ErrorKind::Overloaded
            .because("too many snapshot tokens are open; end the transactions that hold them"))
    }

    /// Opens a pin, unless its client has too many.
    pub fn pin(
        &mut self,
        pg_snapshot: PgSnapshot,
        feed_snapshot: Snapshot,
        request: PinSnapshot,
    ) -> Result<Token> {
        let token = self.deadlines.reserve(&request)?;
        let PinSnapshot { index, keep_alive, .. } = request;
        self.deadlines.start(token, keep_alive);
        self.last_pin += 1;
        self.add(
            token,
            pg_snapshot,
            feed_snapshot,
            SnapshotOwner::Pin { id: self.last_pin, index },
        );
        Ok(token)
    }

    /// What an open token stands for. A pin is kept for at least `keep_alive` longer.
    pub fn find(&self, token: &str, keep_alive: Duration) -> Result<&HeldSnapshot> {
        if let Some(index) = Token::parse(token).and_then(|token| self.orphans.get(&token)) {
            return Err(ErrorKind::NoIndex
                .because(format!("[{index}] has been dropped or rebuilt since it was pinned")));
        }
        let found = Token::parse(token).and_then(|token| self.holds.get_key_value(&token));
        let (token, hold) = found.ok_or_else(Token::not_open_error)?;
        let is_open = match hold.holder {
            SnapshotOwner::Pin { .. } => self.deadlines.extend(*token, keep_alive)?,
            SnapshotOwner::Importer { .. } => true,
            // A backend that is terminated may not close its tokens, and its connection may be stuck.
            SnapshotOwner::Transaction { backend, .. } => (self.is_running)(backend),
        };
        if is_open { Ok(hold) } else { Err(Token::not_open_error()) }
    }

    /// Answers an [`SpendFirstScrollId`].
    pub fn spend_first_scroll_id(&self, request: SpendFirstScrollId) -> Result<bool> {
        self.deadlines.spend_first_scroll_id(request)
    }

    /// Whether it has not been released.
    pub fn contains(&self, token: Token) -> bool {
        self.holds.contains_key(&token)
    }

    /// Releases a token, if it is open.
    pub fn close(&mut self, token: Token) {
        if let Some((role, bytes)) = self.holds.remove(&token).and_then(|hold| hold.token_bytes()) {
            self.token_bytes.entry(role).and_modify(|held| *held -= bytes);
        }
    }

    /// Releases the pins that are `unwanted`, by their tokens and ids.
    pub fn unpin(&mut self, unwanted: impl Fn(Token, u64) -> bool) {
        let should_remove = |token: &Token, hold: &mut HeldSnapshot| match hold.holder {
            SnapshotOwner::Pin { id, .. } => unwanted(*token, id),
            SnapshotOwner::Importer { .. } | SnapshotOwner::Transaction { .. } => false,
        };
        self.holds.extract_if(should_remove).for_each(|(token, _)| self.deadlines.release(token));
        // No pin has the id 0.
        let orphans = self.orphans.extract_if(|token, _| unwanted(*token, 0));
        orphans.for_each(|(token, _)| self.deadlines.release(token));
    }

    /// Lets go of the snapshots of pins that have been idle for `period`, and at which none of their
    /// own indexes can be searched any more. `indexes_at` gives the indexes that a snapshot sees.
    pub fn release_orphaned_pins(
        &mut self,
        period: Duration,
        indexes_at: impl Fn(Token, &HeldSnapshot) -> Vec<IndexCatalogueEntry>,
    ) {
        for token in self.deadlines.idle(period) {
            let Some(hold) = self.holds.get(&token) else { continue };
            let SnapshotOwner::Pin { index, .. } = &hold.holder else { continue };
            let at =
                SearchSnapshot::new(hold.feed_snapshot.clone(), indexes_at(token, hold).into());
            if is_orphaned_pin(index, &at) {
                self.orphans.insert(token, index.clone());
                self.holds.remove(&token);
            }
        }
    }

    /// Releases the pins that have expired.
    pub fn sweep(&mut self) {
        for token in self.deadlines.take_expired() {
            self.close(token);
            self.orphans.remove(&token);
        }
        self.token_bytes.retain(|_, bytes| *bytes > 0);
        self.xmin = self.holds.values().filter_map(HeldSnapshot::slot_xmin).min();
    }

    /// Where the slot must hold `VACUUM`.
    pub fn xmin(&self) -> Option<Xid> {
        self.xmin
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &HeldSnapshot> {
        self.holds.values()
    }

    /// The tokens of the pins.
    pub fn pin_tokens(&self) -> Vec<Token> {
        self.deadlines.tokens()
    }

    /// The open pins, oldest first.
    pub fn pins(&self) -> Vec<PinStatus> {
        let describe = |(token, hold): (&Token, &HeldSnapshot)| {
            let SnapshotOwner::Pin { id, index } = &hold.holder else { return None };
            Some(PinStatus {
                id: *id,
                index: index.clone(),
                position: hold.feed_snapshot.position,
                age_seconds: hold.since.elapsed().as_secs(),
                expires_in_seconds: self.deadlines.remaining(*token)?.as_secs(),
            })
        };
        let mut pins: Vec<_> = self.holds.iter().filter_map(describe).collect();
        pins.sort_by_key(|pin| pin.id);
        pins
    }
}

impl HeldSnapshot {
    /// Where the slot must hold `VACUUM` for it, unless a backend does that.
    fn slot_xmin(&self) -> Option<Xid> {
        (!matches!(self.holder, SnapshotOwner::Transaction { .. })).then_some(self.pg_snapshot.xmin)
    }

    /// Its role and an estimate of its memory, if it is a transaction's token.
    fn token_bytes(&self) -> Option<(RoleId, usize)> {
        let SnapshotOwner::Transaction { role, own_indexes, own_drops, .. } = &self.holder else {
            return None;
        };
        let lists = (&self.pg_snapshot, &self.feed_snapshot, own_indexes, own_drops);
        // A number that takes one byte when it is encoded takes up to eight in memory.
        let encoded = postcard::to_stdvec(&lists).expect("plain data always encodes");
        Some((*role, BYTES_PER_HOLD + 8 * encoded.len()))
    }

    /// A description for status reports.
    pub fn describe(&self) -> OpenSnapshot {
        let holder = match &self.holder {
            SnapshotOwner::Pin { id, index } => format!("pin {id} of [{index}]"),
            SnapshotOwner::Importer { pid }
            | SnapshotOwner::Transaction { backend: BackendTransaction { pid, .. }, .. } => {
                format!("a token of backend {pid}")
            }
        };
        OpenSnapshot {
            position: self.feed_snapshot.settled(),
            holder,
            age_seconds: self.since.elapsed().as_secs(),
        }
    }
}

#[cfg(test)]
mod tests {
    use snapdex_mvcc::Position;

    use super::*;

    #[test]
    fn a_pin_holds_nothing_once_it_is_idle_and_all_its_indexes_are_gone() {
        let mut holds = HeldSnapshots::new(|_| true);
        let hour = Duration::from_secs(3600);
        let tokens = ["dropped", "dropped,rebuilt", "dropped,kept", "a,b"].map(|index| {
            let request =
                PinSnapshot { index: index.into(), client: None, key: None, keep_alive: hour };
            let pin = holds.pin(PgSnapshot::default(), Snapshot::at(Position(5)), request);
            pin.unwrap().to_string()
        });
        let indexes =
            [("kept", 0), ("a,b", 0), ("rebuilt", 6)].map(|(name, since)| IndexCatalogueEntry {
                name: name.into(),
                aliases: Vec::new(),
                generation: Generation::new(1, 1),
                since: Position(since),
                instead: None,
                rewind_refusal: None,
                has_row_security: false,
                text_order: Default::default(),
            });
        holds.release_orphaned_pins(hour, |_, _| indexes.to_vec());
        assert_eq!(holds.iter().count(), 4);
        holds.release_orphaned_pins(Duration::ZERO, |_, _| indexes.to_vec());
        assert_eq!(holds.iter().count(), 2);
        let errors = tokens.map(|token| holds.find(&token, hour).err().map(|error| error.kind));
        assert_eq!(errors, [Some(ErrorKind::NoIndex), Some(ErrorKind::NoIndex), None, None]);
    }
}
