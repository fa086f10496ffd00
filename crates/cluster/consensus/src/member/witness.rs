//! How a member gets attestations from its group's witness, for itself and for its peers.
//!
//! The rejoin rule may go on without a silent member if some log is known to hold all that the
//! witness relies on (see `rejoin.rs`). Only the caller can ask the witness, and only the caller
//! knows what the entries mean. So a member shows in its status that it needs an attestation, and the
//! caller takes a *challenge*, asks the witness, reads the log, and answers.
//!
//! An attestation must be younger than the boot that uses it, or it could miss an entry that an
//! earlier boot acknowledged. So a peer is given only those whose challenge was taken after it asked.

use raft::Storage;
use snapdex_protocol::MemberId;

use super::log_id::LogId;
use super::wire::Attestation;
use super::{BATCH_BYTES, Member};
use crate::types::{Challenge, Entry};

/// A peer that has not repeated its request for this long no longer needs an attestation.
const REQUEST_TICKS: u64 = 10;

/// One member's dealings with the witness.
pub struct Attestations {
    last_challenge: Challenge,
    latest: Option<(Challenge, Attestation)>,
    /// Some peer needs an attestation until this tick.
    requested_until: u64,
}

impl Attestations {
    pub fn new(boot: u64) -> Attestations {
        let last_challenge = Challenge { number: 0, boot, askers: 0 };
        Attestations { last_challenge, latest: None, requested_until: 0 }
    }
}

impl Member {
    /// Begins an attestation. The caller must ask the witness only after this.
    pub fn challenge(&mut self) -> Challenge {
        self.attestations.last_challenge.number += 1;
        self.attestations.last_challenge
    }

    /// The id of the entry at `index`, and some of the synced entries after it, committed or not.
    pub fn read_after(&self, index: u64) -> Option<(LogId, Vec<Entry>)> {
        let log = &self.raft.raft_log;
        let is_readable = log.unstable_snapshot().is_none()
            && (log.store.base().index..=log.persisted).contains(&index)
            && !self.applied.must_be_replaced()
            // What the caller finds in its state says nothing about a log that has other entries.
            && !(index >= self.applied.delivered() && self.is_copy_contradicted());
        let term = log.store.term(index).ok().filter(|_| is_readable)?;
        let entries = match index < log.persisted {
            true => log.store.read(index + 1, log.persisted + 1, BATCH_BYTES),
            false => Vec::new(),
        };
        Some((LogId { term, index }, entries.into_iter().map(|it| self.deliver(it)).collect()))
    }

    /// Takes the caller's answer to `challenge`.
    pub fn attest(&mut self, challenge: Challenge, attestation: Attestation) {
        self.update_rejoin(|rejoin| rejoin.attested(attestation.clone()));
        self.attestations.latest = Some((challenge, attestation));
    }

    /// Whether this member or a peer is waiting for an attestation.
    pub(super) fn needs_attestation(&self) -> bool {
        self.wants_attestation() || self.ticks < self.attestations.requested_until
    }

    /// Whether this member's own recovery may depend on an attestation.
    pub(super) fn wants_attestation(&self) -> bool {
        self.leader().is_none() && self.rejoin.could_use_attestation()
    }

    pub(super) fn note_attestation_request(&mut self, peer: MemberId) {
        self.attestations.requested_until = self.ticks + REQUEST_TICKS;
        if self.sessions.note_attestation_request(peer, self.attestations.last_challenge) {
            self.attestations.last_challenge.askers += 1;
        }
    }

    pub(super) fn attestation_for(&self, peer: MemberId) -> Option<Attestation> {
        let asked_after = self.sessions.get(peer)?.asked_after?;
        let (challenge, attestation) = self.attestations.latest.as_ref()?;
        (challenge.number > asked_after.number).then(|| attestation.clone())
    }
}
