//! What a primary knows of its standbys, and what cleanup keeps for them.
//!
//! Replicas can undo only the commits after their horizon. So the horizon stays behind each standby, and
//! also keeps the snapshots of the standby's own sessions. No answer depends on this. If a standby is
//! given up, replicas refuse its searches, and its promotion may cost a rebuild.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use snapdex_mvcc::{FeedCursor, Horizon, Position};
use snapdex_protocol::failover::StandbyStatus;
use snapdex_protocol::requests;
use snapdex_protocol::status::OpenSnapshot;

/// Nothing is kept for a standby that is further behind, or has been silent for longer. Patroni takes
/// 30 s to replace a primary that is cut off.
const MAX_LAG: Duration = Duration::from_secs(120);
/// A standby reports several times a second, so one that has not for this long has stopped.
const SILENCE: Duration = Duration::from_secs(3);

requests! {
    StandbyFeedback = 142 => Option<u64>;
}

/// A standby's report to the holder of the epoch. The reply is the end of the holder's WAL.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StandbyFeedback {
    /// Its address in the cluster.
    pub address: String,
    /// Whether it has saved that it is enrolled. The map may have an earlier folder at its address.
    pub is_enrolled: bool,
    /// How far it has replayed the WAL.
    pub replayed: u64,
    /// Its part in the feed, if it follows that.
    pub feed: Option<StandbyFeed>,
    /// The pid of the WAL sender from which it streams, on whichever server that is.
    pub upstream: Option<i32>,
    /// The pids of the WAL senders by which other standbys stream from it.
    pub senders: Vec<i32>,
}

/// How far a standby has followed the feed, and what it needs of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct StandbyFeed {
    /// The end of its feed.
    pub cursor: FeedCursor,
    /// What cleanup must keep.
    pub needs: Horizon,
}

/// One incarnation's record of the standbys' reports.
pub struct Standbys {
    began: Instant,
    is_promoted: bool,
    reports: BTreeMap<String, Report>,
    /// When the feed was first seen to have reached each of its recent positions.
    heads: VecDeque<(Position, Instant)>,
}

struct Report {
    feedback: StandbyFeedback,
    /// The furthest that it has reported. One that has restarted first replays what it already had.
    furthest: Option<StandbyFeed>,
    lag_bytes: u64,
    at: Instant,
}

impl Standbys {
    /// A server that `is_promoted` does not know yet which standbys will follow it.
    pub fn new(began: Instant, is_promoted: bool) -> Standbys {
        Standbys { began, is_promoted, reports: BTreeMap::new(), heads: VecDeque::new() }
    }

    /// Takes a report that came when the WAL ended at `wal_end`.
    pub fn record(&mut self, feedback: StandbyFeedback, wal_end: u64, at: Instant) {
        let lag_bytes = wal_end.saturating_sub(feedback.replayed);
        let earlier = self.reports.remove(&feedback.address).and_then(|it| it.furthest);
        let feeds = earlier.into_iter().chain(feedback.feed.clone());
        let furthest = feeds.max_by_key(|feed| feed.cursor.position);
        self.reports.insert(feedback.address.clone(), Report { feedback, furthest, lag_bytes, at });
    }

    /// Notes where the feed ends now.
    pub fn tick(&mut self, head: Position, now: Instant) {
        if self.heads.back().is_none_or(|&(last, _)| last < head) {
            self.heads.push_back((head, now));
        }
        while self.heads.get(1).is_some_and(|&(_, at)| now - at > MAX_LAG) {
            self.heads.pop_front();
        }
        self.reports.retain(|_, report| now - report.at < MAX_LAG);
    }

    /// What cleanup must keep, and for which standby. One that has yet to report needs the `last` horizon.
    pub fn needs<'a>(
        &'a self,
        enrolled: &'a [String],
        last: &'a Horizon,
        now: Instant,
    ) -> impl Iterator<Item = (&'a str, &'a Horizon)> {
        let age = now - self.began;
        let reported = self.reports.iter().filter_map(move |(address, report)| {
            let feed = report.furthest.as_ref()?;
            (self.lag(feed, now) < MAX_LAG).then_some((address.as_str(), &feed.needs))
        });
        let is_unheard =
            move |it: &&String| self.reports.get(*it).is_none_or(|it| it.furthest.is_none());
        let unheard = enrolled.iter().filter(move |it| age < MAX_LAG && is_unheard(it));
        let unknown = (self.is_promoted && age < SILENCE).then_some("an unknown address");
        reported.chain(unheard.map(String::as_str).chain(unknown).map(move |it| (it, last)))
    }

    /// The same, as an operator sees it.
    pub fn describe(&self, enrolled: &[String], last: &Horizon, now: Instant) -> Vec<OpenSnapshot> {
        let describe = |(address, needs): (&str, &Horizon)| {
            let position = needs.open().first().map_or(needs.position(), |span| *span.start());
            let holder = format!("the standby at {address}");
            OpenSnapshot { position, holder, age_seconds: self.age(position, now).as_secs() }
        };
        self.needs(enrolled, last, now).map(describe).collect()
    }

    /// The reports of the standbys that are running.
    pub fn live(&self, now: Instant) -> impl Iterator<Item = &StandbyFeedback> {
        self.reports.values().filter(move |it| now - it.at < SILENCE).map(|it| &it.feedback)
    }

    /// Each standby, given that the replicas have cleaned up to `horizon`.
    pub fn status(
        &self,
        enrolled: &[String],
        horizon: &Horizon,
        now: Instant,
    ) -> Vec<StandbyStatus> {
        let status = |address: &String| {
            let report = self.reports.get(address);
            let feed = report.and_then(|report| report.feedback.feed.as_ref());
            let is_enrolled =
                enrolled.contains(address) && report.is_some_and(|it| it.feedback.is_enrolled);
            let obstacle = match feed {
                _ if report.is_none_or(|it| now - it.at >= SILENCE) => Some("it is silent"),
                _ if !is_enrolled => Some("it is not enrolled"),
                None => Some("its WAL does not yet show that it follows this primary"),
                Some(feed) if feed.cursor.position < horizon.position() => {
                    Some("it is so far behind that cleanup has removed rows which it has")
                }
                Some(_) => None,
            };
            StandbyStatus {
                address: address.clone(),
                lag_bytes: report.map(|report| report.lag_bytes),
                lag_seconds: feed.map(|feed| self.lag(feed, now).as_secs()),
                can_take_over: obstacle.is_none(),
                obstacle: obstacle.map(String::from),
            }
        };
        BTreeSet::from_iter(enrolled.iter().chain(self.reports.keys()))
            .into_iter()
            .map(status)
            .collect()
    }

    fn lag(&self, feed: &StandbyFeed, now: Instant) -> Duration {
        self.age(feed.cursor.position, now)
    }

    /// How long ago the feed passed `position`, or some time over [`MAX_LAG`].
    fn age(&self, position: Position, now: Instant) -> Duration {
        let passed = self.heads.iter().find(|&&(head, _)| head > position);
        passed.map_or(Duration::ZERO, |&(_, at)| now - at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standby_that_has_restarted_keeps_its_needs_until_it_has_caught_up() {
        let now = Instant::now();
        let mut standbys = Standbys::new(now, false);
        let last = Horizon::default();
        for (reported, held) in [(Some(5), 5), (None, 5), (Some(2), 5), (Some(7), 7)] {
            let feed = reported.map(Position).map(|at| StandbyFeed {
                cursor: FeedCursor::default().at(at),
                needs: Horizon::new(at, []),
            });
            standbys.record(StandbyFeedback { feed, ..Default::default() }, 0, now);
            assert!(standbys.needs(&[], &last, now).map(|(_, it)| it.position().0).eq([held]));
        }
    }

    #[test]
    fn cleanup_waits_for_a_standby_until_it_is_too_far_behind() {
        let began = Instant::now();
        let mut standbys = Standbys::new(began, false);
        let enrolled = ["s".to_owned()];
        let last = Horizon::new(Position(3), []);
        let held = |standbys: &Standbys, now| {
            standbys.needs(&enrolled, &last, now).map(|(_, needs)| needs.position().0).min()
        };
        assert_eq!((held(&standbys, began), held(&standbys, began + MAX_LAG)), (Some(3), None));

        let cursor = FeedCursor::default().at(Position(5));
        let feed = Some(StandbyFeed { cursor, needs: Horizon::new(Position(5), []) });
        let stuck = StandbyFeedback {
            address: "s".into(),
            is_enrolled: true,
            replayed: 100,
            feed,
            ..Default::default()
        };
        for second in 0..2 * MAX_LAG.as_secs() {
            let now = began + Duration::from_secs(second);
            standbys.record(stuck.clone(), 150, now);
            standbys.tick(Position(6 + second), now);
            assert_eq!(held(&standbys, now), (second < MAX_LAG.as_secs()).then_some(5));
            let can_take_over = |horizon| {
                let horizon = Horizon::new(Position(horizon), []);
                standbys.status(&enrolled, &horizon, now)[0].can_take_over
            };
            assert!(can_take_over(5) && !can_take_over(6));
        }
    }
}
