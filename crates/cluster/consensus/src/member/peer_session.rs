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

use super::wire::{BootNonce, Envelope, MessageBody};

/// Strangers are ignored while there are this many sessions.
const MAX_SESSIONS: usize = 256;
const IDLE_TICKS: u32 = 600;

/// What this boot of a member knows of all its peers.
pub struct PeerSessions {
    /// The last ticket that was issued.
    issued: BootNonce,
    all: Vec<PeerSession>,
}

/// What this boot of a member knows of one peer.
pub struct PeerSession {
    pub peer: MemberId,
    ours: BootNonce,
    theirs: Option<BootNonce>,
    /// Whether the peer has quoted `ours`.
    open: bool,
    /// What the peer last said of itself.
    pub voting: bool,
    /// Since it began, or last had a message that could be believed.
    pub silent_ticks: u32,
}

/// What an envelope's tickets show.
pub struct NonceCheck {
    /// The peer is not the boot that we last heard from.
    pub restarted: bool,
    /// The body may be believed.
    pub current: bool,
    /// And it is the first since the session began.
    pub opened: bool,
}

impl PeerSessions {
    pub fn new(boot: u64) -> Self {
        PeerSessions { issued: BootNonce { boot, serial: 0 }, all: Vec::new() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &PeerSession> {
        self.all.iter()
    }

    pub fn get(&self, peer: MemberId) -> Option<&PeerSession> {
        self.iter().find(|session| session.peer == peer)
    }

    /// Begins a session with `peer`, unless there is one.
    pub fn begin(&mut self, peer: MemberId) {
        if self.get(peer).is_none() {
            self.all.push(PeerSession::new(peer, &mut self.issued));
        }
    }

    pub fn admit(&mut self, peer: MemberId, envelope: &Envelope) -> Option<NonceCheck> {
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

impl PeerSession {
    fn new(peer: MemberId, issued: &mut BootNonce) -> Self {
        issued.serial += 1;
        PeerSession {
            peer,
            ours: *issued,
            theirs: None,
            open: false,
            voting: false,
            silent_ticks: 0,
        }
    }

    pub fn is_open(&self) -> bool {
        self.open
    }

    pub fn was_heard_within(&self, ticks: u32) -> bool {
        self.open && self.silent_ticks < ticks
    }

    fn admit(&mut self, envelope: &Envelope, issued: &mut BootNonce) -> NonceCheck {
        let restarted = self.theirs.is_some_and(|known| known.boot != envelope.nonce.boot);
        if restarted {
            *self = PeerSession::new(self.peer, issued);
        }
        if self.theirs.is_none_or(|known| known.serial < envelope.nonce.serial) {
            self.theirs = Some(envelope.nonce);
        }
        let current = envelope.quoted == Some(self.ours);
        let opened = current && !self.open;
        if current {
            (self.open, self.voting, self.silent_ticks) = (true, envelope.voting, 0);
        }
        NonceCheck { restarted, current, opened }
    }

    pub fn wrap(&self, voting: bool, body: MessageBody) -> Envelope {
        Envelope { nonce: self.ours, quoted: self.theirs, voting, body }
    }
}
