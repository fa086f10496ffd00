//! When to rebuild each stale index.
//!
//! A rebuild scans a whole table, so the delay doubles with each attempt. That includes attempts
//! that succeed, since whatever destroyed the index may destroy the next one too.

use std::collections::BTreeMap;
use std::time::Duration;

use snapdex_protocol::status::RebuildStatus;
use tokio::time::Instant;

const FIRST_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY: Duration = Duration::from_secs(300);
/// An index that has served for this long begins with the first delay again.
const FORGET_AFTER: Duration = Duration::from_secs(600);

/// The indexes that are stale, or were lately, by name.
#[derive(Default)]
pub struct RebuildSchedule(BTreeMap<String, ScheduledRebuild>);

struct ScheduledRebuild {
    phase: RebuildPhase,
    /// The delay before the attempt that is waiting, or else before the next.
    delay: Duration,
    last_error: Option<String>,
}

#[derive(Clone, Copy)]
enum RebuildPhase {
    Waiting { until: Instant },
    Running,
    Serving { since: Instant },
}

impl RebuildSchedule {
    /// Takes in which indexes are stale now.
    pub fn follow(&mut self, stale: Vec<String>, now: Instant) {
        self.0.retain(|name, rebuild| {
            if matches!(rebuild.phase, RebuildPhase::Waiting { .. }) && !stale.contains(name) {
                rebuild.phase = RebuildPhase::Serving { since: now };
                rebuild.last_error = None;
            }
            !matches!(rebuild.phase, RebuildPhase::Serving { since } if now >= since + FORGET_AFTER)
        });
        for name in stale {
            let phase = RebuildPhase::Serving { since: now };
            let new = ScheduledRebuild { phase, delay: FIRST_DELAY, last_error: None };
            let rebuild = self.0.entry(name).or_insert(new);
            if let RebuildPhase::Serving { .. } = rebuild.phase {
                rebuild.phase = RebuildPhase::Waiting { until: now + rebuild.delay };
            }
        }
    }

    /// Forgets an index's attempts so far.
    pub fn reset_delay(&mut self, name: &str, now: Instant) {
        let Some(rebuild) = self.0.get_mut(name) else { return };
        rebuild.delay = FIRST_DELAY;
        if let RebuildPhase::Waiting { until } = &mut rebuild.phase {
            *until = (now + FIRST_DELAY).min(*until);
        }
    }

    /// The index that has been due for longest, if any is. Call [`Self::finish`] for it.
    pub fn start_next(&mut self, now: Instant) -> Option<String> {
        let due = self.0.iter_mut().filter_map(|(name, rebuild)| match rebuild.phase {
            RebuildPhase::Waiting { until } if until <= now => Some((until, name, rebuild)),
            _ => None,
        });
        let (_, name, rebuild) = due.min_by_key(|(until, ..)| *until)?;
        rebuild.phase = RebuildPhase::Running;
        Some(name.clone())
    }

    /// Records how an attempt ended.
    pub fn finish(&mut self, name: &str, outcome: Result<(), String>, now: Instant) {
        let rebuild = self.0.get_mut(name).expect("a running rebuild is never forgotten");
        rebuild.delay = MAX_DELAY.min(2 * rebuild.delay);
        rebuild.phase = match outcome {
            Ok(()) => RebuildPhase::Serving { since: now },
            Err(_) => RebuildPhase::Waiting { until: now + rebuild.delay },
        };
        rebuild.last_error = outcome.err();
    }

    /// The rebuilds that are waiting or running.
    pub fn status(&self, now: Instant) -> Vec<RebuildStatus> {
        let status = |(name, rebuild): (&String, &ScheduledRebuild)| {
            let starts_in_seconds = match rebuild.phase {
                RebuildPhase::Waiting { until } => Some((until - now).as_secs()),
                RebuildPhase::Running => None,
                RebuildPhase::Serving { .. } => return None,
            };
            let last_error = rebuild.last_error.clone();
            Some(RebuildStatus { index: name.clone(), starts_in_seconds, last_error })
        };
        self.0.iter().filter_map(status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes the index stale, and returns how many seconds pass until its attempt starts.
    fn attempt(
        schedule: &mut RebuildSchedule,
        now: &mut Instant,
        outcome: Result<(), String>,
    ) -> u64 {
        let began = *now;
        schedule.follow(vec!["t".into()], *now);
        while schedule.start_next(*now).is_none() {
            *now += Duration::from_secs(1);
        }
        assert_eq!(schedule.status(*now)[0].starts_in_seconds, None);
        schedule.finish("t", outcome, *now);
        (*now - began).as_secs()
    }

    #[test]
    fn the_delay_doubles_until_the_index_has_served_for_long() {
        let mut schedule = RebuildSchedule::default();
        let mut now = Instant::now();
        let delays = [(); 11].map(|()| attempt(&mut schedule, &mut now, Err("no room".into())));
        assert_eq!(delays, [1, 2, 4, 8, 16, 32, 64, 128, 256, 300, 300]);
        assert_eq!(schedule.status(now)[0].last_error.as_deref(), Some("no room"));

        // An operator has rebuilt it.
        schedule.follow(Vec::new(), now);
        assert!(schedule.status(now).is_empty());
        now += FORGET_AFTER;
        assert_eq!(schedule.start_next(now), None);
        let delays = [(); 3].map(|()| attempt(&mut schedule, &mut now, Ok(())));
        assert_eq!(delays, [1, 2, 4], "it is lost again after each rebuild");
    }
}
