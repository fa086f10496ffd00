//! Expiry of pinned snapshots, and the use of their scrolls' first ids.
//!
//! Each incarnation tracks expiry by itself, on its monotonic clock. A pin may last longer than was
//! asked, but never shorter.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_protocol::to_database::{MAX_PINS, PinSnapshot, SpendFirstScrollId};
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
    first_scroll_id: FirstScrollId,
}

#[derive(PartialEq)]
enum FirstScrollId {
    Unspent,
    /// By the request with this nonce.
    Spent(u64),
    /// The pin is of an earlier incarnation.
    Unknown,
}

impl OpenPin {
    fn new(client: Option<IpAddr>, first_scroll_id: FirstScrollId) -> OpenPin {
        let now = Instant::now();
        OpenPin { deadline: now + MAX_KEEP_ALIVE, idle_since: now, client, first_scroll_id }
    }
}

impl PinDeadlines {
    /// Generates a token for a new pin, and reserves its place until [`PinDeadlines::start`]. A
    /// client may take only a share of the pins that the others leave, so it cannot use them up.
    pub fn reserve(&self, request: &PinSnapshot) -> Result<Token> {
        let &PinSnapshot { client, key, keep_alive, .. } = request;
        check(keep_alive)?;
        let token = Token::random()?;
        let token = key.map_or(token, |key| token.tagged(key));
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
        deadlines.insert(token, OpenPin::new(client, FirstScrollId::Unspent));
        Ok(token)
    }

    /// Starts a pin's clock.
    pub fn start(&self, token: Token, keep_alive: Duration) {
        let deadline = Instant::now() + keep_alive;
        let inherited = OpenPin::new(None, FirstScrollId::Unknown);
        self.0.lock().entry(token).or_insert(inherited).deadline = deadline;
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

    /// Answers an [`SpendFirstScrollId`].
    pub fn spend_first_scroll_id(&self, request: SpendFirstScrollId) -> Result<bool> {
        let mut pins = self.0.lock();
        let pin = Token::parse(&request.token).and_then(|token| pins.get_mut(&token));
        let id = &mut pin.ok_or_else(Token::not_open_error)?.first_scroll_id;
        if *id == FirstScrollId::Unspent {
            *id = FirstScrollId::Spent(request.nonce);
        }
        Ok(*id == FirstScrollId::Spent(request.nonce))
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

    /// The tokens of all the pins.
    pub fn tokens(&self) -> Vec<Token> {
        self.0.lock().keys().copied().collect()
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

    fn request(client: Option<IpAddr>) -> PinSnapshot {
        PinSnapshot { index: "t".into(), client, key: None, keep_alive: MAX_KEEP_ALIVE }
    }

    #[test]
    fn a_first_id_serves_one_request_and_none_if_its_past_is_unknown() {
        let deadlines = PinDeadlines::default();
        let spend = |token: Token, nonce| {
            let request = SpendFirstScrollId { token: token.to_string(), nonce };
            deadlines.spend_first_scroll_id(request).unwrap()
        };
        let own = deadlines.reserve(&request(None)).unwrap();
        assert_eq!([7, 7, 8, 7].map(|nonce| spend(own, nonce)), [true, true, false, true]);

        let inherited = Token::random().unwrap();
        deadlines.start(inherited, MAX_KEEP_ALIVE);
        assert!(!spend(inherited, 7));
    }

    #[test]
    fn one_client_cannot_use_up_anothers_pins_and_all_share_one_limit() {
        let deadlines = PinDeadlines::default();
        let pin = |last: u8| {
            let token = deadlines.reserve(&request(Some([127, 0, 0, last].into())));
            token.map(|token| deadlines.start(token, MAX_KEEP_ALIVE)).is_ok()
        };
        let held = Vec::from_iter((1..=6).map(|last| (0..).take_while(|_| pin(last)).count()));
        assert_eq!(held, [9000, 900, 90, 9, 1, 0]);
    }
}
