//! Expiry of pinned snapshots, and the cursors of their scrolls.
//!
//! Each incarnation tracks expiry by itself, on its monotonic clock. A pin may last longer than was
//! asked, but never shorter.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use snapdex_protocol::to_database::{AdvanceScroll, MAX_PINS, ScrollCursor};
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
    /// Nor is this.
    cursor: Option<ScrollCursor>,
}

impl OpenPin {
    fn new(client: Option<IpAddr>, cursor: Option<ScrollCursor>) -> OpenPin {
        let now = Instant::now();
        OpenPin { deadline: now + MAX_KEEP_ALIVE, idle_since: now, client, cursor }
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
        deadlines.insert(token, OpenPin::new(client, Some(ScrollCursor::default())));
        Ok(token)
    }

    /// Starts a pin's clock.
    pub fn start(&self, token: Token, keep_alive: Duration) {
        let deadline = Instant::now() + keep_alive;
        self.0.lock().entry(token).or_insert(OpenPin::new(None, None)).deadline = deadline;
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

    /// Answers an [`AdvanceScroll`].
    pub fn advance_scroll(&self, request: AdvanceScroll) -> Result<Option<ScrollCursor>> {
        let mut pins = self.0.lock();
        let pin = Token::parse(&request.token).and_then(|token| pins.get_mut(&token));
        let cursor = &mut pin.ok_or_else(Token::not_open_error)?.cursor;
        if let (Some(from), Some(to)) = (&cursor, request.to)
            && to.pages == from.pages + 1
        {
            *cursor = (to.place.len() <= ScrollCursor::MAX_PLACE_BYTES).then_some(to);
        }
        Ok(cursor.clone())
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
    fn a_cursor_moves_one_page_at_a_time_and_is_never_guessed() {
        let deadlines = PinDeadlines::default();
        let advance = |token: Token, pages, bytes| {
            let to = Some(ScrollCursor { pages, place: vec![0; bytes] });
            let cursor = deadlines.advance_scroll(AdvanceScroll { token: token.to_string(), to });
            cursor.unwrap().map(|it| it.pages)
        };
        let own = deadlines.reserve(None, MAX_KEEP_ALIVE).unwrap();
        assert_eq!([1, 1, 3, 2, 1].map(|pages| advance(own, pages, 1)), [1, 1, 1, 2, 2].map(Some));
        assert_eq!(advance(own, 3, ScrollCursor::MAX_PLACE_BYTES + 1), None);

        let inherited = Token::random().unwrap();
        deadlines.start(inherited, MAX_KEEP_ALIVE);
        assert_eq!(advance(inherited, 1, 1), None);
    }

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
