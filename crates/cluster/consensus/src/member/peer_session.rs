//! Distinguishing a peer's current boot (run of its process) from its earlier ones.
//!
//! A restarted peer may have forgotten what it sent. So once we know of the restart, we must ignore
//! its earlier messages, which may still be in flight. Boot ids are random, because a counter would
//! be rolled back with the disk, so they do not show which boot is later. Instead, whenever a
//! peer's boot id changes we issue it a new nonce, and accept only messages that quote that nonce.
//! A dead boot never learns the new nonce. A late message from a dead boot costs the live boot one
//! round trip.
//!
//! It follows that a message which quotes our nonce proves that its sender knows of our boot.
//!
//! Any member may begin a session, because a member with an old disk does not know who its peers
//! are. A session that is no longer needed is ended. No serial is issued twice, so its nonces stay
//! invalid.

use snapdex_protocol::MemberId;

use super::history::History;
use super::wire::{BootNonce, Greeting, HistoryStanding, MessageBody, MessageEnvelope};
use crate::types::Challenge;

/// Unknown peers are ignored while there are this many sessions.
const MAX_SESSIONS: usize = 256;
const IDLE_TICKS: u32 = 600;

/// What this boot of a member knows of all its peers.
pub struct PeerSessions {
    /// The last nonce that was issued.
    issued: BootNonce,
    all: Vec<PeerSession>,
}

/// What this boot of a member knows of one peer.
pub struct PeerSession {
    pub peer: MemberId,
    ours: BootNonce,
    theirs: Option<BootNonce>,
    /// Whether the peer has quoted `ours`.
    has_quoted: bool,
    /// Whether the peer last reported that it has recovered.
    pub voting: bool,
    /// Ticks since the session began, or since its last valid message.
    pub silent_ticks: u32,
    /// The history in its last `Hello`.
    history: Option<History>,
    standing: HistoryStanding,
    /// Ticks since that `Hello`.
    greeting_age_ticks: u32,
    /// Whether that history conflicts with this member's.
    is_foreign: bool,
    /// The last challenge before this boot of the peer first asked for an attestation.
    pub asked_after: Option<Challenge>,
    /// Whether this boot of the peer was running when every folder was found to be a copy.
    pub shares_restore: bool,
}

/// What an envelope's nonces show.
pub struct NonceCheck {
    /// The message is from another boot of the peer than the previous message was.
    pub restarted: bool,
    /// The message quotes our current nonce, so it is accepted.
    pub current: bool,
}

impl PeerSessions {
    pub fn new(boot: u64) -> Self {
        PeerSessions { issued: BootNonce { boot, serial: 0 }, all: Vec::new() }
    }

    pub fn boot(&self) -> u64 {
        self.issued.boot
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

    pub fn admit(&mut self, peer: MemberId, envelope: &MessageEnvelope) -> Option<NonceCheck> {
        if self.all.len() < MAX_SESSIONS {
            self.begin(peer);
        }
        let session = self.all.iter_mut().find(|session| session.peer == peer)?;
        Some(session.admit(envelope, &mut self.issued))
    }

    /// Records the history that `peer` has shown.
    pub fn greeted(&mut self, peer: MemberId, greeting: &Greeting, is_foreign: bool) {
        if let Some(session) = self.all.iter_mut().find(|session| session.peer == peer) {
            session.history = Some(greeting.history.clone());
            session.standing = greeting.standing;
            session.greeting_age_ticks = 0;
            session.is_foreign = is_foreign;
        }
    }

    /// Returns whether it is the first request of this boot of the peer.
    pub fn note_attestation_request(&mut self, peer: MemberId, last: Challenge) -> bool {
        let is_first = |it: &&mut PeerSession| it.peer == peer && it.asked_after.is_none();
        self.all.iter_mut().find(is_first).map(|it| it.asked_after = Some(last)).is_some()
    }

    /// Records that the present boots of the peers are part of a restore.
    pub fn note_restore(&mut self) {
        self.all.iter_mut().for_each(|session| session.shares_restore = true);
    }

    /// Judges the history that each peer last showed again.
    pub fn compare(&mut self, is_foreign: impl Fn(&History) -> bool) {
        for session in &mut self.all {
            session.is_foreign = session.history.as_ref().is_some_and(&is_foreign);
        }
    }

    /// Records that a tick has passed, and returns the peers that have long been silent.
    pub fn tick(&mut self) -> Vec<MemberId> {
        for session in &mut self.all {
            session.silent_ticks = session.silent_ticks.saturating_add(1);
            session.greeting_age_ticks = session.greeting_age_ticks.saturating_add(1);
        }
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
            has_quoted: false,
            voting: false,
            silent_ticks: 0,
            history: None,
            standing: HistoryStanding::Unknown,
            greeting_age_ticks: 0,
            is_foreign: false,
            asked_after: None,
            shares_restore: false,
        }
    }

    /// Whether the peer has quoted our nonce, and shown a history that agrees with ours.
    pub fn is_open(&self) -> bool {
        self.has_quoted && self.history.is_some() && !self.is_foreign()
    }

    pub fn history(&self) -> Option<&History> {
        self.history.as_ref()
    }

    pub fn standing(&self) -> HistoryStanding {
        self.standing
    }

    pub fn is_foreign(&self) -> bool {
        self.is_foreign
    }

    pub fn was_heard_within(&self, ticks: u32) -> bool {
        self.has_quoted && self.silent_ticks < ticks
    }

    pub fn has_greeted_within(&self, ticks: u32) -> bool {
        self.history.is_some() && self.greeting_age_ticks < ticks
    }

    fn admit(&mut self, envelope: &MessageEnvelope, issued: &mut BootNonce) -> NonceCheck {
        let restarted = self.theirs.is_some_and(|known| known.boot != envelope.nonce.boot);
        if restarted {
            *self = PeerSession::new(self.peer, issued);
        }
        if self.theirs.is_none_or(|known| known.serial < envelope.nonce.serial) {
            self.theirs = Some(envelope.nonce);
        }
        let current = envelope.quoted == Some(self.ours);
        if current {
            (self.has_quoted, self.voting, self.silent_ticks) = (true, envelope.voting, 0);
        }
        NonceCheck { restarted, current }
    }

    pub fn wrap(&self, voting: bool, body: MessageBody) -> MessageEnvelope {
        MessageEnvelope { nonce: self.ours, quoted: self.theirs, voting, body }
    }
}
