//! Telling a peer's present boot from its earlier ones.
//!
//! A restarted peer may have forgotten what it said, so its last words, which may still be on their
//! way, must not be believed once we know of the restart. Boot ids are random, since a counter
//! would be rolled back with the disk, and so do not say which of two is later. Instead, whenever a
//! peer's boot id changes we issue it a new ticket, and believe only messages that quote it. A dead
//! boot never learns the new ticket. A stray message from one costs the living boot a round trip.
//!
//! It follows that a message which quotes our ticket proves that its sender knows of our boot.

use snapdex_protocol::MemberId;

use super::wire::{Body, Envelope, Ticket};

/// What this boot of a member knows of one peer.
pub struct Session {
    pub peer: MemberId,
    ours: Ticket,
    theirs: Option<Ticket>,
    /// Whether the peer has quoted `ours`.
    open: bool,
    /// What the peer last said of itself.
    pub voting: bool,
}

/// What an envelope's tickets show.
pub struct Arrival {
    /// The peer is not the boot that we last heard from.
    pub restarted: bool,
    /// The body may be believed.
    pub current: bool,
    /// And it is the first since the session began.
    pub opened: bool,
}

impl Session {
    pub fn new(peer: MemberId, boot: u64) -> Self {
        Session { peer, ours: Ticket { boot, serial: 0 }, theirs: None, open: false, voting: false }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn admit(&mut self, envelope: &Envelope) -> Arrival {
        let restarted = self.theirs.is_some_and(|known| known.boot != envelope.ticket.boot);
        if restarted {
            self.ours.serial += 1;
            (self.theirs, self.open, self.voting) = (None, false, false);
        }
        if self.theirs.is_none_or(|known| known.serial < envelope.ticket.serial) {
            self.theirs = Some(envelope.ticket);
        }
        let current = envelope.quoted == Some(self.ours);
        let opened = current && !self.open;
        if current {
            (self.open, self.voting) = (true, envelope.voting);
        }
        Arrival { restarted, current, opened }
    }

    pub fn wrap(&self, voting: bool, body: Body) -> Envelope {
        Envelope { ticket: self.ours, quoted: self.theirs, voting, body }
    }
}
