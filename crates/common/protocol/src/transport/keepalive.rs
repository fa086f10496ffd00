//! Keepalive: detecting a silent peer with few heartbeats.
//!
//! A cluster has a connection for each pair of members, and most are idle most of the time, so they
//! cannot all send frequent heartbeats. Only the client needs to know quickly, and only while it
//! waits for a reply, or for a sign that its data is being read. If that is late it sends a
//! heartbeat, which the server echoes. An idle connection sends one occasionally, so that each end
//! notices when the other is gone.
//!
//! Silence is counted in ticks and not in time, so that a process which was itself paused does not
//! blame its peers.

use std::io;
use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::outbox::Outbox;

const TICK: Duration = Duration::from_millis(250);
/// A waiting client sends a heartbeat after this many ticks of silence, and later gives up.
const TICKS_TO_HEARTBEAT: u32 = 3;
const TICKS_TO_GIVE_UP: u32 = 8;
pub const SILENCE_TIMEOUT: Duration = TICK.saturating_mul(TICKS_TO_GIVE_UP);
/// After this many ticks of silence, a client checks the connection even if it waits for nothing.
const IDLE_TICKS: u32 = 40;

/// A slow network may hold much data ahead of a heartbeat, so a server that is reading also sends one this
/// often.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(500);
const CALLEE_TICK: Duration = TICK.saturating_mul(IDLE_TICKS);

/// One end's keepalive logic. A result of `true` means that a heartbeat must be sent.
pub trait Keepalive {
    /// When [`Keepalive::tick`] is to be called.
    fn ticks(&self) -> Interval;

    /// Records that bytes have come, and whether there was a heartbeat among them.
    fn on_receive(&mut self, has_heartbeat: bool) -> bool;

    /// Fails if the connection should be closed.
    fn tick(&mut self) -> io::Result<bool>;
}

/// The end that opened the connection.
pub struct ClientKeepalive<'a, F> {
    /// All of a process's connections tick at the same instants, so they wake it only once.
    epoch: Instant,
    outbox: &'a Outbox,
    has_calls: F,
    silent_ticks: u32,
    waiting_ticks: u32,
}

/// The end that accepted it.
pub struct ServerKeepalive {
    silent_ticks: u32,
    last_receipt: Instant,
}

impl<'a, F: Fn() -> bool> ClientKeepalive<'a, F> {
    pub fn new(epoch: Instant, outbox: &'a Outbox, has_calls: F) -> Self {
        ClientKeepalive { epoch, outbox, has_calls, silent_ticks: 0, waiting_ticks: 0 }
    }
}

impl<F: Fn() -> bool> Keepalive for ClientKeepalive<'_, F> {
    fn ticks(&self) -> Interval {
        ticks(self.epoch, TICK)
    }

    fn on_receive(&mut self, _: bool) -> bool {
        (self.silent_ticks, self.waiting_ticks) = (0, 0);
        self.outbox.take_has_sent();
        false
    }

    fn tick(&mut self) -> io::Result<bool> {
        self.silent_ticks += 1;
        let was_waiting = self.waiting_ticks > 0 || self.silent_ticks >= IDLE_TICKS;
        if was_waiting || self.outbox.take_has_sent() || (self.has_calls)() {
            self.waiting_ticks += 1;
        }
        unless_over(self.waiting_ticks).map(|()| self.waiting_ticks == TICKS_TO_HEARTBEAT)
    }
}

impl ServerKeepalive {
    pub fn new() -> Self {
        ServerKeepalive { silent_ticks: 0, last_receipt: Instant::now() }
    }
}

impl Keepalive for ServerKeepalive {
    fn ticks(&self) -> Interval {
        ticks(Instant::now(), CALLEE_TICK)
    }

    fn on_receive(&mut self, has_heartbeat: bool) -> bool {
        self.silent_ticks = 0;
        let now = Instant::now();
        let is_due = has_heartbeat || now - self.last_receipt >= RECEIPT_INTERVAL;
        if is_due {
            self.last_receipt = now;
        }
        is_due
    }

    fn tick(&mut self) -> io::Result<bool> {
        self.silent_ticks += 1;
        unless_over(self.silent_ticks).map(|()| false)
    }
}

fn ticks(epoch: Instant, period: Duration) -> Interval {
    let mut ticks = interval_at(epoch, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

fn unless_over(ticks: u32) -> io::Result<()> {
    if ticks > TICKS_TO_GIVE_UP { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::outbox::Order;

    /// The ticks at which a client sends a heartbeat, in a hundred, and the one at which it gives up.
    fn story(has_calls: bool, has_sent: bool, is_answered: bool) -> (Vec<u32>, Option<u32>) {
        let outbox = Outbox::default();
        let mut sends_heartbeat = Vec::new();
        let mut caller = ClientKeepalive::new(Instant::now(), &outbox, || has_calls);
        if has_sent {
            outbox.push(b"message", Order::Express);
        }
        for tick in 1..=100 {
            let Ok(sends_heartbeat_now) = caller.tick() else {
                return (sends_heartbeat, Some(tick));
            };
            sends_heartbeat.extend(sends_heartbeat_now.then_some(tick));
            if sends_heartbeat_now && is_answered {
                caller.on_receive(true);
            }
        }
        (sends_heartbeat, None)
    }

    #[test]
    fn silence_is_noticed_soon_only_if_something_is_owed() {
        assert_eq!(story(true, false, false), (vec![3], Some(9)));
        assert_eq!(story(false, true, false), (vec![3], Some(9)));
        assert_eq!(story(false, false, false), (vec![42], Some(48)));
    }

    #[test]
    fn a_peer_that_answers_heartbeats_is_kept_and_seldom_bothered() {
        assert_eq!(story(false, false, true), (vec![42, 84], None));
        assert_eq!(story(true, false, true).1, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_callee_shows_that_it_is_reading() {
        let mut callee = ServerKeepalive::new();
        assert_eq!([callee.on_receive(false), callee.on_receive(true)], [false, true]);
        tokio::time::sleep(RECEIPT_INTERVAL).await;
        assert_eq!([callee.on_receive(false), callee.on_receive(false)], [true, false]);
    }
}
