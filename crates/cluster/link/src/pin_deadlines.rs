//! Expiry of pinned snapshots.
//!
//! Each incarnation tracks expiry by itself, on its monotonic clock. A pin may last longer than was
//! asked, but never shorter.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_protocol::to_database::MAX_PINS;
use snapdex_schema::{ErrorKind, Result};

use crate::Token;

const MAX_KEEP_ALIVE: Duration = Duration::from_secs(24 * 60 * 60);

/// When each open pin expires.
#[derive(Default)]
pub struct PinDeadlines(Mutex<HashMap<Token, Instant>>);

impl PinDeadlines {
    /// Generates a token for a new pin, and reserves its place until [`PinDeadlines::start`].
    pub fn reserve(&self, keep_alive: Duration) -> Result<Token> {
        check(keep_alive)?;
        let token = Token::random()?;
        let mut deadlines = self.0.lock();
        if deadlines.len() >= MAX_PINS {
            let reason = format!("{MAX_PINS} snapshots are pinned already; release some");
            return Err(ErrorKind::Overloaded.because(reason));
        }
        deadlines.insert(token, Instant::now() + MAX_KEEP_ALIVE);
        Ok(token)
    }

    /// Starts a pin's clock.
    pub fn start(&self, token: Token, keep_alive: Duration) {
        self.0.lock().insert(token, Instant::now() + keep_alive);
    }

    /// Says whether the pin is open and, if so, keeps it for at least `keep_alive` longer.
    pub fn extend(&self, token: Token, keep_alive: Duration) -> Result<bool> {
        check(keep_alive)?;
        let mut deadlines = self.0.lock();
        let now = Instant::now();
        let open = deadlines.get_mut(&token).filter(|deadline| **deadline > now);
        Ok(open.map(|deadline| *deadline = (*deadline).max(now + keep_alive)).is_some())
    }

    /// How long the pin has left, if it is open.
    pub fn remaining(&self, token: Token) -> Option<Duration> {
        self.0.lock().get(&token)?.checked_duration_since(Instant::now())
    }

    /// Forgets a pin.
    pub fn release(&self, token: Token) {
        self.0.lock().remove(&token);
    }

    /// Forgets the pins that have expired, and returns them.
    pub fn take_expired(&self) -> Vec<Token> {
        let mut deadlines = self.0.lock();
        let now = Instant::now();
        deadlines.extract_if(|_, deadline| *deadline <= now).map(|(token, _)| token).collect()
    }
}

fn check(keep_alive: Duration) -> Result<()> {
    if keep_alive > MAX_KEEP_ALIVE {
        return Err(ErrorKind::Invalid.because("[keep_alive] may be at most 24h"));
    }
    Ok(())
}
