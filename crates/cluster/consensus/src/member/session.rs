//! Telling a peer's present boot from its earlier ones.
//!
//! A restarted peer may have forgotten what it said, so its last words, which may still be on their
//! way, must not be believed once we know of the restart. Boot ids are random, since a counter
//! would be rolled back with the disk, and so do not say which of two is later. Instead, whenever a
//! peer's boot id changes we issue it a new ticket, and believe only messages that quote it. A dead
//! boot never learns the new ticket. A stray message from one costs the living boot a round trip.
//!
//! It follows that a message which quotes our ticket proves that its sender knows of our boot.
//!
//! Anybody may begin a session: a member whose disk is old does not know who its peers are. One that
//! is of no more use is ended, and no serial is issued twice, so its tickets stay void.

use snapdex_protocol::MemberId;

use super::wire::{Body, Envelope, Ticket};

/// Strangers are ignored while there are this many sessions.
const MAX_SESSIONS: usize = 256;
const IDLE_TICKS: u32 = 600;

/// What this boot of a member knows of all its peers.
pub struct Sessions {
    /// The last ticket that was issued.
    issued: Ticket,
    all: Vec<Session>,
}

/// What this boot of a member knows of one peer.
pub struct Session {
    pub peer: MemberId,
    ours: Ticket,
    theirs: Option<Ticket>,
    /// Whether the peer has quoted `ours`.
    open: bool,
    /// What the peer last said of itself.
    pub voting: bool,
    /// Since it began, or last had a message that could be believed.
    pub silent_ticks: u32,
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

impl Sessions {
    pub fn new(boot: u64) -> Self {
        Sessions { issued: Ticket { boot, serial: 0 }, all: Vec::new() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.all.iter()
    }

    pub fn get(&self, peer: MemberId) -> Option<&Session> {
        self.iter().find(|session| session.peer == peer)
    }

    /// Begins a session with `peer`, unless there is one.
    pub fn begin(&mut self, peer: MemberId) {
        if self.get(peer).is_none() {
            self.all.push(Session::new(peer, &mut self.issued));
        }
    }

    pub fn admit(&mut self, peer: MemberId, envelope: &Envelope) -> Option<Arrival> {
        if self.all.len() < MAX_SESSIONS {
            self.begin(peer);
        }
        let session = self.all.iter_mut().find(|session| session.peer == peer)?;
        Some(session.admit(envelope, &mut self.issued))
    }

    /// Notes that a tick has passed, and returns the peers that have long been silent.
    pub fn tick(&mut self) -> Vec<MemberId> {
        self.all.iter_mut().for_each(|s| s.silent_ticks = s.silent_ticks.saturating_add(1));
        self.iter().filter(|s| s.silent_ticks >= IDLE_TICKS).map(|s| s.peer).collect()
    }

    pub fn end(&mut self, peer: MemberId) {
        self.all.retain(|session| session.peer != peer);
    }
}

impl Session {
    fn new(peer: MemberId, issued: &mut Ticket) -> Self {
        issued.serial += 1;
        Session { peer, ours: *issued, theirs: None, open: false, voting: false, silent_ticks: 0 }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn was_heard_within(&self, ticks: u32) -> bool {
        self.open && self.silent_ticks < ticks
    }

    fn admit(&mut self, envelope: &Envelope, issued: &mut Ticket) -> Arrival {
        let restarted = self.theirs.is_some_and(|known| known.boot != envelope.ticket.boot);
        if restarted {
            *self = Session::new(self.peer, issued);
        }
        if self.theirs.is_none_or(|known| known.serial < envelope.ticket.serial) {
            self.theirs = Some(envelope.ticket);
        }
        let current = envelope.quoted == Some(self.ours);
        let opened = current && !self.open;
        if current {
            (self.open, self.voting, self.silent_ticks) = (true, envelope.voting, 0);
        }
        Arrival { restarted, current, opened }
    }

    pub fn wrap(&self, voting: bool, body: Body) -> Envelope {
        Envelope { ticket: self.ours, quoted: self.theirs, voting, body }
    }
}
