//! Expiry of pinned snapshots.
//!
//! Each incarnation tracks expiry by itself, on its monotonic clock. A pin may last longer than was
//! asked, but never shorter.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_protocol::to_database::MAX_PINS;
use snapdex_schema::{ErrorKind, Result};

use crate::Token;

const MAX_KEEP_ALIVE: Duration = Duration::from_secs(24 * 60 * 60);
/// A client is refused once it holds this many pins for each one that is still free.
const MAX_HELD_PER_FREE: usize = 9;

/// When each open pin expires.
#[derive(Default)]
pub struct PinDeadlines(Mutex<HashMap<Token, OpenPin>>);

struct OpenPin {
    deadline: Instant,
    /// When it was last used, or reported as idle.
    idle_since: Instant,
    /// It is not known for a pin of an earlier incarnation.
    client: Option<IpAddr>,
}

impl OpenPin {
    fn new(client: Option<IpAddr>) -> OpenPin {
        let now = Instant::now();
        OpenPin { deadline: now + MAX_KEEP_ALIVE, idle_since: now, client }
    }
}

impl PinDeadlines {
    /// Generates a token for a new pin, and reserves its place until [`PinDeadlines::start`]. A
    /// client may take only a share of the pins that the others leave, so it cannot use them up.
    pub fn reserve(&self, client: Option<IpAddr>, keep_alive: Duration) -> Result<Token> {
        check(keep_alive)?;
        let token = Token::random()?;
        let mut deadlines = self.0.lock();
        let held = deadlines.values().filter(|pin| pin.client == client).count();
        if held >= MAX_HELD_PER_FREE * MAX_PINS.saturating_sub(deadlines.len()) {
            let reason = format!(
                "{} of at most {MAX_PINS} snapshots are pinned, {held} of them from this address, \
                 which must leave some for others; release some",
                deadlines.len()
            );
            return Err(ErrorKind::Overloaded.because(reason));
        }
        deadlines.insert(token, OpenPin::new(client));
        Ok(token)
    }

    /// Starts a pin's clock.
    pub fn start(&self, token: Token, keep_alive: Duration) {
        let deadline = Instant::now() + keep_alive;
        self.0.lock().entry(token).or_insert(OpenPin::new(None)).deadline = deadline;
    }

    /// Says whether the pin is open and, if so, keeps it for at least `keep_alive` longer.
    pub fn extend(&self, token: Token, keep_alive: Duration) -> Result<bool> {
        check(keep_alive)?;
        let mut deadlines = self.0.lock();
        let now = Instant::now();
        let Some(pin) = deadlines.get_mut(&token).filter(|pin| pin.deadline > now) else {
            return Ok(false);
        };
        pin.deadline = pin.deadline.max(now + keep_alive);
        pin.idle_since = now;
        Ok(true)
    }

    /// The pins that nobody has used for `period`. Each is returned once in every such period.
    pub fn idle(&self, period: Duration) -> Vec<Token> {
        let now = Instant::now();
        let mut idle = Vec::new();
        for (token, pin) in self.0.lock().iter_mut().filter(|it| now - it.1.idle_since >= period) {
            pin.idle_since = now;
            idle.push(*token);
        }
        idle
    }

    /// How long the pin has left, if it is open.
    pub fn remaining(&self, token: Token) -> Option<Duration> {
        self.0.lock().get(&token)?.deadline.checked_duration_since(Instant::now())
    }

    /// Forgets a pin.
    pub fn release(&self, token: Token) {
        self.0.lock().remove(&token);
    }

    /// Forgets the pins that have expired, and returns them.
    pub fn take_expired(&self) -> Vec<Token> {
        let mut deadlines = self.0.lock();
        let now = Instant::now();
        deadlines.extract_if(|_, pin| pin.deadline <= now).map(|(token, _)| token).collect()
    }
}

fn check(keep_alive: Duration) -> Result<()> {
    if keep_alive > MAX_KEEP_ALIVE {
        return Err(ErrorKind::Invalid.because("[keep_alive] may be at most 24h"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_client_cannot_use_up_anothers_pins_and_all_share_one_limit() {
        let deadlines = PinDeadlines::default();
        let pin = |last: u8| {
            let token = deadlines.reserve(Some([127, 0, 0, last].into()), MAX_KEEP_ALIVE);
            token.map(|token| deadlines.start(token, MAX_KEEP_ALIVE)).is_ok()
        };
        let held = Vec::from_iter((1..=6).map(|last| (0..).take_while(|_| pin(last)).count()));
        assert_eq!(held, [9000, 900, 90, 9, 1, 0]);
    }
}
