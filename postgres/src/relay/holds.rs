//! The snapshots that the relay holds open: transactions' tokens, pins, and imports of either.
//!
//! Each keeps its own span of the feed and no more, and keeps `VACUUM` away too, so that a
//! transaction can take it over. None outlives the incarnation.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use snapdex_link::{Deadlines, Token};
use snapdex_mvcc::{Generation, Snapshot};
use snapdex_protocol::status::{OpenSnapshot, PinStatus};
use snapdex_protocol::to_database::CatalogueEntry;
use snapdex_schema::Result;

use crate::xid::{PgSnapshot, Xid};

#[derive(Default)]
pub struct Holds {
    holds: HashMap<Token, Hold>,
    deadlines: Deadlines,
    last_pin: u64,
    /// No hold has an `xmin` before this.
    xmin: Option<Xid>,
}

pub struct Hold {
    pub seen: PgSnapshot,
    pub placed: Snapshot,
    pub holder: Holder,
    pub since: Instant,
}

pub enum Holder {
    Pin {
        id: u64,
        index: String,
    },
    /// With the indexes that it has made and dropped, and nobody else knows of yet.
    Transaction {
        pid: i32,
        own_indexes: Vec<CatalogueEntry>,
        own_drops: Vec<Generation>,
    },
}

impl Holds {
    pub fn add(&mut self, token: Token, seen: PgSnapshot, placed: Snapshot, holder: Holder) {
        self.xmin = Some(self.xmin.map_or(seen.xmin, |xmin| xmin.min(seen.xmin)));
        self.holds.insert(token, Hold { seen, placed, holder, since: Instant::now() });
    }

    pub fn pin(
        &mut self,
        seen: PgSnapshot,
        placed: Snapshot,
        index: String,
        keep_alive: Duration,
    ) -> Result<Token> {
        let token = self.deadlines.reserve(keep_alive)?;
        self.deadlines.start(token, keep_alive);
        self.last_pin += 1;
        self.add(token, seen, placed, Holder::Pin { id: self.last_pin, index });
        Ok(token)
    }

    /// What an open token stands for. A pin is kept for at least `keep_alive` longer.
    pub fn find(&self, token: &str, keep_alive: Duration) -> Result<&Hold> {
        let found = Token::parse(token).and_then(|token| self.holds.get_key_value(&token));
        let (token, hold) = found.ok_or_else(Token::refusal)?;
        let is_open = !matches!(hold.holder, Holder::Pin { .. })
            || self.deadlines.extend(*token, keep_alive)?;
        if is_open { Ok(hold) } else { Err(Token::refusal()) }
    }

    pub fn close(&mut self, token: Token) {
        self.holds.remove(&token);
    }

    /// Releases the pins that are `unwanted`, by their tokens and ids.
    pub fn unpin(&mut self, unwanted: impl Fn(Token, u64) -> bool) {
        let goes = |token: &Token, hold: &mut Hold| match hold.holder {
            Holder::Pin { id, .. } => unwanted(*token, id),
            Holder::Transaction { .. } => false,
        };
        self.holds.extract_if(goes).for_each(|(token, _)| self.deadlines.release(token));
    }

    /// Releases the pins that have expired.
    pub fn sweep(&mut self) {
        self.deadlines.take_expired().into_iter().for_each(|token| self.close(token));
        self.xmin = self.holds.values().map(|hold| hold.seen.xmin).min();
    }

    pub fn xmin(&self) -> Option<Xid> {
        self.xmin
    }

    pub fn iter(&self) -> impl Iterator<Item = &Hold> {
        self.holds.values()
    }

    /// The open pins, oldest first.
    pub fn pins(&self) -> Vec<PinStatus> {
        let describe = |(token, hold): (&Token, &Hold)| {
            let Holder::Pin { id, index } = &hold.holder else { return None };
            Some(PinStatus {
                id: *id,
                index: index.clone(),
                position: hold.placed.position,
                age_seconds: hold.since.elapsed().as_secs(),
                expires_in_seconds: self.deadlines.remaining(*token)?.as_secs(),
            })
        };
        let mut pins: Vec<_> = self.holds.iter().filter_map(describe).collect();
        pins.sort_by_key(|pin| pin.id);
        pins
    }
}

impl Hold {
    /// As an operator sees it.
    pub fn describe(&self) -> OpenSnapshot {
        let holder = match &self.holder {
            Holder::Pin { id, index } => format!("pin {id} of [{index}]"),
            Holder::Transaction { pid, .. } => format!("a token of backend {pid}"),
        };
        OpenSnapshot {
            position: self.placed.settled(),
            holder,
            age_seconds: self.since.elapsed().as_secs(),
        }
    }
}
