//! Pins: snapshots that last for a time, and not for a transaction.
//!
//! That a pin exists is in the log. When it expires is the leader's own business, by its monotonic
//! clock, and a new leader starts every clock afresh: a pin may last too long, but never too short.
//! Nobody is told that a pin has ended until the log says so, or a new leader could revive it.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use snapdex_mvcc::Position;
use snapdex_protocol::status::PinStatus;
use snapdex_protocol::to_database::Refusal;
use snapdex_schema::ErrorKind;

use super::queue::{Deposed, Queue};
use crate::replica::{Operation, Pin, State};
use crate::token::Token;

const MAX_PINS: usize = 10_000;
const MAX_KEEP_ALIVE: Duration = Duration::from_secs(24 * 60 * 60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// When each open pin expires. One that is in the state, and not here, is on its way out.
pub struct Deadlines(Mutex<HashMap<Token, Instant>>);

/// The pins, as the leader changes them.
pub struct Pins<'a> {
    pub deadlines: &'a Deadlines,
    pub state: &'a State,
    pub queue: &'a Queue,
}

impl Deadlines {
    pub fn restart(state: &State) -> Deadlines {
        let (pins, now) = (state.pins.lock(), Instant::now());
        let deadlines = pins.iter().map(|(token, pin)| (*token, now + pin.details.keep_alive));
        Deadlines(Mutex::new(deadlines.collect()))
    }

    /// Holds a place for a pin while it is being logged.
    fn reserve(&self, token: Token) -> Result<(), Refusal> {
        let mut deadlines = self.0.lock();
        if deadlines.len() >= MAX_PINS {
            let reason = format!("{MAX_PINS} snapshots are pinned already; release some");
            return Err(ErrorKind::Overloaded.because(reason).into());
        }
        deadlines.insert(token, Instant::now() + MAX_KEEP_ALIVE);
        Ok(())
    }

    /// Says whether the pin is open and, if so, keeps it for at least `keep_alive` longer.
    fn extend(&self, token: Token, keep_alive: Duration) -> bool {
        let (mut deadlines, now) = (self.0.lock(), Instant::now());
        let open = deadlines.get_mut(&token).filter(|deadline| **deadline > now);
        open.map(|deadline| *deadline = (*deadline).max(now + keep_alive)).is_some()
    }

    fn take_expired(&self) -> Vec<Token> {
        let (mut deadlines, now) = (self.0.lock(), Instant::now());
        deadlines.extract_if(|_, deadline| *deadline <= now).map(|(token, _)| token).collect()
    }
}

impl Pins<'_> {
    /// Pins the present.
    pub async fn pin(&self, index: &str, keep_alive: Duration) -> Result<Token, Refusal> {
        check(keep_alive)?;
        let token = Token::random()?;
        self.deadlines.reserve(token)?;
        let (index, created) = (index.into(), SystemTime::now());
        self.queue.push(Operation::Pin { token, index, keep_alive, created }).await?;
        self.deadlines.0.lock().insert(token, Instant::now() + keep_alive);
        Ok(token)
    }

    /// The pin, if it is open. It is then kept for at least `keep_alive` longer.
    pub async fn find(&self, token: Token, keep_alive: Duration) -> Result<Pin, Refusal> {
        check(keep_alive)?;
        let pin = self.state.pins.lock().get(&token).cloned().ok_or_else(Token::refusal)?;
        if !self.deadlines.extend(token, keep_alive) {
            self.queue.push(Operation::Unpin(vec![token])).await?;
            return Err(Token::refusal().into());
        }
        if keep_alive > pin.details.keep_alive {
            self.queue.push(Operation::Prolong { token, keep_alive }).await?;
        }
        Ok(pin)
    }

    /// Releases pins, if they are open.
    pub async fn unpin(&self, tokens: &[String]) -> Result<(), Refusal> {
        let is_logged = |token: &Token| self.state.pins.lock().contains_key(token);
        let logged: BTreeSet<_> =
            tokens.iter().filter_map(|text| Token::parse(text)).filter(is_logged).collect();
        self.deadlines.0.lock().retain(|token, _| !logged.contains(token));
        Ok(self.queue.push(Operation::Unpin(logged.into_iter().collect())).await?)
    }

    /// Releases the pin with this id, if it is open.
    pub async fn release(&self, id: u64) -> Result<(), Refusal> {
        let named =
            |(token, pin): (&Token, &Pin)| (pin.details.id == id).then(|| token.to_string());
        let token = self.state.pins.lock().iter().find_map(named);
        self.unpin(token.as_slice()).await
    }

    /// The open pins, oldest first.
    pub fn list(&self) -> Vec<PinStatus> {
        let (deadlines, now) = (self.deadlines.0.lock().clone(), Instant::now());
        let describe = |(token, Pin { snapshot, details }): (&Token, &Pin)| {
            Some(PinStatus {
                id: details.id,
                index: details.index.clone(),
                position: Position(snapshot.position().0),
                age_seconds: details.age().as_secs(),
                expires_in_seconds: deadlines.get(token)?.checked_duration_since(now)?.as_secs(),
            })
        };
        let mut pins: Vec<_> = self.state.pins.lock().iter().filter_map(describe).collect();
        pins.sort_by_key(|pin| pin.id);
        pins
    }

    /// Releases pins as they expire.
    pub async fn expire(&self) -> Deposed {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let expired = self.deadlines.take_expired();
            if !expired.is_empty() && self.queue.push(Operation::Unpin(expired)).await.is_err() {
                return Deposed;
            }
        }
    }
}

fn check(keep_alive: Duration) -> Result<(), Refusal> {
    if keep_alive > MAX_KEEP_ALIVE {
        return Err(ErrorKind::Invalid.because("[keep_alive] may be at most 24h").into());
    }
    Ok(())
}
