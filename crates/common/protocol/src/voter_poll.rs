//! Asking the map's voters whether an epoch has been replaced.
//!
//! A grant is in the logs of a majority before it is used. So it is enough to hear, from so many voters
//! that every majority has one of them, that the latest map in their logs still has that epoch. That
//! needs no leader, no disk and no clock. Nodes ask this for searches, and the link for commits.
//!
//! The voters may have changed without the caller's knowledge. The map lists such a move before it
//! begins, so each voter also says since when its latest map has had its voters.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::map::{ClusterMap, ReplicaGroup};
use crate::record::Epoch;
use crate::{MemberId, requests};

/// How long the voters that answered last time are given, before the others are asked too.
const HEDGE_AFTER: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Asks a voter about the latest map in its log.
#[derive(Serialize, Deserialize)]
pub struct GetLoggedEpoch;

requests! {
    GetLoggedEpoch = 53 => Option<EpochStamp>;
}

/// A map's epoch, and what identifies its voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStamp {
    /// The latest epoch that the map has granted.
    pub epoch: Epoch,
    group_nonce: u32,
    voters_since: u64,
}

impl EpochStamp {
    /// It is `None` while the voters are changing.
    pub fn of(map: &ClusterMap) -> Option<EpochStamp> {
        let ClusterMap { record, group_nonce, voters_since, .. } = map;
        let is_settled = !map.is_placeholder() && map.stage(ReplicaGroup::Map).is_none();
        is_settled.then_some(EpochStamp {
            epoch: record.epoch,
            group_nonce: *group_nonce,
            voters_since: *voters_since,
        })
    }
}

/// Runs one caller's rounds of questions. They may overlap.
pub struct VoterPoll {
    /// The caller, if it is a node. It asks itself first.
    me: Option<MemberId>,
    /// The voters that ended the last round.
    quickest: Mutex<Vec<MemberId>>,
    /// Whether the last round outlasted [`HEDGE_AFTER`]. The next would probably ask every voter in the
    /// end, so it does that at once.
    was_slow: AtomicBool,
}

impl VoterPoll {
    /// `me` is the caller, if it is a node.
    pub fn new(me: Option<MemberId>) -> Self {
        VoterPoll { me, quickest: Mutex::default(), was_slow: AtomicBool::default() }
    }

    /// Whether enough of the voters of `map` may answer. If not, a caller should turn to its other way at
    /// once, or every round would first wait for them in vain.
    pub fn may_agree(map: &ClusterMap, is_down: impl Fn(MemberId) -> bool) -> bool {
        let up = map.map_voters.iter().filter(|&&voter| !is_down(voter)).count();
        EpochStamp::of(map).is_some() && up >= map.map_voters.len().div_ceil(2)
    }

    /// Waits until every majority of the voters of `map` has one whose log ends with that map's stamp,
    /// which may be never. `logged_stamp` asks one voter.
    pub async fn await_agreement<F: Future<Output = Option<EpochStamp>>>(
        &self,
        map: &ClusterMap,
        is_down: impl Fn(MemberId) -> bool,
        logged_stamp: impl Fn(MemberId) -> F,
    ) {
        let Some(stamp) = EpochStamp::of(map).filter(|_| !map.map_voters.is_empty()) else {
            return std::future::pending().await;
        };
        let needed = map.map_voters.len().div_ceil(2);
        let mut voters = map.map_voters.clone();
        let quickest = self.quickest.lock().clone();
        // The last key spreads the nodes' questions over the voters.
        let spread = self.me.map_or(0, |me| me.0);
        voters.sort_by_key(|&id| {
            (Some(id) != self.me, is_down(id), !quickest.contains(&id), id.0 ^ spread)
        });
        let ask = async |voter| {
            while logged_stamp(voter).await != Some(stamp) {
                sleep(RETRY_PAUSE).await;
            }
            voter
        };
        let began = Instant::now();
        let at_once = if self.was_slow.load(Relaxed) { voters.len() } else { needed };
        let mut calls: FuturesUnordered<_> = voters.drain(..at_once).map(ask).collect();
        let mut hedge = std::pin::pin!(sleep(HEDGE_AFTER));
        let mut agreeing = Vec::with_capacity(needed);
        while agreeing.len() < needed {
            tokio::select! {
                biased;
                Some(voter) = calls.next() => agreeing.push(voter),
                () = &mut hedge, if !voters.is_empty() => calls.extend(voters.drain(..).map(ask)),
            }
        }
        *self.quickest.lock() = agreeing;
        self.was_slow.store(began.elapsed() >= HEDGE_AFTER, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// How long a round of five voters takes if only `agreeing` ever agree, unless it never ends.
    async fn round(poll: &VoterPoll, agreeing: &[u64]) -> Option<Duration> {
        let map_voters = (1..=5).map(MemberId).collect();
        let map = ClusterMap { version: 1, map_voters, ..ClusterMap::default() };
        let stamp = EpochStamp::of(&map).unwrap();
        let later = EpochStamp { voters_since: stamp.voters_since + 1, ..stamp };
        let ask = async |MemberId(id)| match id {
            _ if agreeing.contains(&id) => Some(stamp),
            1 => std::future::pending().await,
            2 => None,
            _ => Some(later),
        };
        let began = Instant::now();
        timeout(Duration::from_secs(10), poll.await_agreement(&map, |_| false, ask)).await.ok()?;
        Some(began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn voters_that_are_silent_or_disagree_delay_one_round_and_never_count() {
        let poll = VoterPoll::new(None);
        assert_eq!(round(&poll, &[3, 4, 5]).await, Some(HEDGE_AFTER));
        assert_eq!(round(&poll, &[3, 4, 5]).await, Some(Duration::ZERO));
        assert_eq!(round(&poll, &[4, 5]).await, None);
    }

    #[test]
    fn voters_are_not_waited_for_while_too_many_are_down() {
        let map_voters = (1..=3).map(MemberId).collect();
        let map = ClusterMap { version: 1, map_voters, ..ClusterMap::default() };
        assert!(VoterPoll::may_agree(&map, |MemberId(id)| id == 1));
        assert!(!VoterPoll::may_agree(&map, |MemberId(id)| id <= 2));
    }

    #[tokio::test(start_paused = true)]
    async fn all_voters_are_asked_at_once_only_after_a_slow_round() {
        let poll = VoterPoll::new(None);
        assert_eq!(round(&poll, &[3, 4, 5]).await, Some(HEDGE_AFTER));
        assert_eq!(round(&poll, &[1, 2, 3]).await, Some(Duration::ZERO));
        assert_eq!(round(&poll, &[3, 4, 5]).await, Some(HEDGE_AFTER));
    }
}
