//! Open-loop arrivals: requests are due at random times, whether or not earlier ones have been answered.
//!
//! The times are a Poisson process, fixed by the seed. Latency is measured from the time at which a request
//! was due, even if it was sent late. This avoids coordinated omission: a stall in the driver or the system
//! is always counted.

use std::thread;
use std::time::{Duration, Instant};

use snapdex_larkspur::Random;

/// The times, from the start, at which requests are due. There are none at a rate of 0.
pub fn times(per_second: f64, mut random: Random) -> impl Iterator<Item = Duration> {
    let mut seconds = 0.0;
    std::iter::from_fn(move || {
        seconds -= (1.0 - random.fraction()).ln() / per_second;
        Duration::try_from_secs_f64(seconds).ok()
    })
}

/// Calls `arrive` with each time as it falls due, until it returns false. This needs a thread of
/// its own, as an async runtime's timers are a millisecond coarse.
pub fn pace(times: impl Iterator<Item = Duration>, mut arrive: impl FnMut(Instant) -> bool) {
    let began = Instant::now();
    for due in times.map(|time| began + time) {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        if !arrive(due) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_come_at_the_rate() {
        let count = |rate| times(rate, Random::new(1)).take_while(|t| t.as_secs() < 100).count();
        assert!((99_000..101_000).contains(&count(1000.0)));
        assert_eq!(count(0.0), 0);
    }

    #[test]
    fn a_stall_does_not_move_the_times_that_are_due() {
        let mut due = Vec::new();
        pace([0, 1, 2].into_iter().map(Duration::from_millis), |instant| {
            thread::sleep(Duration::from_millis(10));
            due.push(instant);
            true
        });
        assert_eq!(due[2] - due[0], Duration::from_millis(2));
    }
}
