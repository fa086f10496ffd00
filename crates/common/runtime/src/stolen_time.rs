//! How much of a virtual machine's time its host gives to other guests.
//!
//! Such a machine looks idle from inside, and some of its round trips are as quick as ever. But each
//! thread that wakes may wait for milliseconds, and a commit wakes a dozen.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_secs(1);
/// One core's time in an interval, in the units of `/proc/stat`.
const TICKS_PER_CORE: u64 = 100;
/// The figure is a moving average over about this many intervals.
const MEMORY: u32 = 3;

static PERCENT: AtomicU32 = AtomicU32::new(0);

/// The share of the time that the machine has lately wanted and not got. It is 0 without [`watch`].
pub fn percent() -> u32 {
    PERCENT.load(Relaxed)
}

/// Measures it for as long as the process lasts.
pub fn watch() -> io::Result<()> {
    let read = || MachineTicks::parse(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
    let watching = move || {
        loop {
            let before = read();
            std::thread::sleep(INTERVAL);
            let sum = percent() * (MEMORY - 1) + read().stolen_percent_since(before);
            PERCENT.store(sum / MEMORY, Relaxed);
        }
    };
    std::thread::Builder::new().name("stolen-time".into()).spawn(watching).map(drop)
}

#[derive(Clone, Copy, Default)]
struct MachineTicks {
    wanted: u64,
    stolen: u64,
}

impl MachineTicks {
    fn parse(stat: &str) -> MachineTicks {
        let ticks = stat.split_whitespace().skip(1).map_while(|word| word.parse().ok());
        match ticks.collect::<Vec<u64>>()[..] {
            [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] => {
                MachineTicks { wanted: user + nice + system + irq + softirq + stolen, stolen }
            }
            _ => MachineTicks::default(),
        }
    }

    /// An idle machine counts as having wanted one core, or a single tick would decide its figure.
    fn stolen_percent_since(self, before: MachineTicks) -> u32 {
        let wanted = self.wanted.saturating_sub(before.wanted).max(TICKS_PER_CORE);
        (self.stolen.saturating_sub(before.stolen).min(wanted) * 100 / wanted) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_a_share_of_what_was_wanted() {
        let before = MachineTicks::parse("cpu  10 0 0 9000 0 0 0 5 0 0\ncpu0 1 2");
        let percent = |stat| MachineTicks::parse(stat).stolen_percent_since(before);
        assert_eq!(percent("cpu  210 50 40 9400 0 5 5 105 0 0\ncpu0 1 2"), 25);
        assert_eq!(percent("cpu  10 0 0 9798 0 0 0 7 0 0"), 2);
        assert_eq!(percent(""), 0);
    }
}
