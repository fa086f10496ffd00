//! Pins: snapshots that stay open for a period of time, outside any transaction.
//!
//! The log records that a pin exists. Only the leader tracks its expiry, by a monotonic clock, and
//! a new leader restarts every pin's timer. So a pin may last too long, but never too short. A
//! client is told that a pin has ended only after that is in the log. Otherwise a new leader could
//! revive the pin.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use snapdex_link::{ORPHANED_PIN_TIMEOUT, PinDeadlines, Token};
use snapdex_mvcc::Position;
use snapdex_protocol::status::PinStatus;
use snapdex_protocol::to_database::{DatabaseError, PinSnapshot};

use super::proposal_queue::{LeadershipLost, ProposalQueue};
use crate::replica::{LogOperation, PinnedSnapshot, ReplicatedState};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The leader's operations on pins.
pub struct PinManager<'a> {
    pub deadlines: &'a PinDeadlines,
    pub state: &'a ReplicatedState,
    pub queue: &'a ProposalQueue,
}

/// Restarts the timer of every pin in the log. From then on, a pin that is in the replicated state
/// but has no deadline is being released.
///
/// A pin has no time left if all its indexes are `outdated`, since those must be rebuilt.
pub fn restart_clocks(state: &ReplicatedState, outdated: &BTreeSet<String>) -> PinDeadlines {
    let deadlines = PinDeadlines::default();
    for (token, pin) in state.pins.lock().iter() {
        let is_useless = pin.details.index.split(',').all(|name| outdated.contains(name));
        deadlines.start(*token, if is_useless { Duration::ZERO } else { pin.details.keep_alive });
    }
    deadlines
}

impl PinManager<'_> {
    /// Pins a snapshot at the last commit.
    pub async fn pin(&self, request: PinSnapshot) -> Result<Token, DatabaseError> {
        let token = self.deadlines.reserve(&request)?;
        let PinSnapshot { index, keep_alive, .. } = request;
        let created = SystemTime::now();
        self.queue.push(LogOperation::Pin { token, index, keep_alive, created }).await?;
        self.deadlines.start(token, keep_alive);
        Ok(token)
    }

    /// Returns the pin if it is open, and keeps it open for at least `keep_alive` longer.
    pub async fn find(
        &self,
        token: Token,
        keep_alive: Duration,
    ) -> Result<PinnedSnapshot, DatabaseError> {
        let is_open = self.deadlines.extend(token, keep_alive)?;
        let pin = self.state.pins.lock().get(&token).cloned().ok_or_else(Token::not_open_error)?;
        if !is_open {
            self.queue.push(LogOperation::Unpin(vec![token])).await?;
            return Err(Token::not_open_error().into());
        }
        if keep_alive > pin.details.keep_alive {
            self.queue.push(LogOperation::ExtendPin { token, keep_alive }).await?;
        }
        Ok(pin)
    }

    /// Releases pins, if they are open.
    pub async fn unpin(&self, tokens: &[String]) -> Result<(), DatabaseError> {
        let is_logged = |token: &Token| self.state.pins.lock().contains_key(token);
        let logged: BTreeSet<_> =
            tokens.iter().filter_map(|text| Token::parse(text)).filter(is_logged).collect();
        logged.iter().for_each(|token| self.deadlines.release(*token));
        Ok(self.queue.push(LogOperation::Unpin(logged.into_iter().collect())).await?)
    }

    /// Releases the pin with this id, if it is open.
    pub async fn release(&self, id: u64) -> Result<(), DatabaseError> {
        let named = |(token, pin): (&Token, &PinnedSnapshot)| {
            (pin.details.id == id).then(|| token.to_string())
        };
        let token = self.state.pins.lock().iter().find_map(named);
        self.unpin(token.as_slice()).await
    }

    /// The open pins, oldest first.
    pub fn list(&self) -> Vec<PinStatus> {
        let describe =
            |(token, PinnedSnapshot { snapshot, details }): (&Token, &PinnedSnapshot)| {
                Some(PinStatus {
                    id: details.id,
                    index: details.index.clone(),
                    position: Position(snapshot.position().0),
                    age_seconds: details.age().as_secs(),
                    expires_in_seconds: self.deadlines.remaining(*token)?.as_secs(),
                })
            };
        let mut pins: Vec<_> = self.state.pins.lock().iter().filter_map(describe).collect();
        pins.sort_by_key(|pin| pin.id);
        pins
    }

    /// Releases pins as they expire, and idle ones whose indexes are gone.
    pub async fn expire(&self, is_orphaned: impl Fn(&PinnedSnapshot) -> bool) -> LeadershipLost {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let mut expired = self.deadlines.take_expired();
            for token in self.deadlines.idle(ORPHANED_PIN_TIMEOUT) {
                let pin = self.state.pins.lock().get(&token).cloned();
                if pin.is_some_and(|pin| is_orphaned(&pin)) {
                    self.deadlines.release(token);
                    expired.push(token);
                }
            }
            if !expired.is_empty() && self.queue.push(LogOperation::Unpin(expired)).await.is_err() {
                return LeadershipLost;
            }
        }
    }
}
