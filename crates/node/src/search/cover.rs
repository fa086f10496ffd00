//! Choosing the replicas that answer a search.

use std::time::Duration;

use rand::seq::SliceRandom;
use snapdex_protocol::MemberId;

/// A replica is passed over if it would wait this much longer than another, and twice as long.
const TOLERANCE: Duration = Duration::from_millis(10);
/// Or this much longer, whatever the ratio.
const MAX_TOLERANCE: Duration = Duration::from_millis(200);

/// The shards that one node answers for.
#[derive(Debug, PartialEq, Eq)]
pub struct Share {
    pub node: MemberId,
    pub shards: Vec<u16>,
}

/// Picks one replica of each shard, given the nodes that hold each: this node's own first, and
/// then, again and again, the node that can take most of what is left. Ties fall at random, which
/// spreads the load. A replica whose `wait` is far longer than another's is left out.
pub fn choose(
    holders: &[Vec<MemberId>],
    me: MemberId,
    wait: impl Fn(MemberId, u16) -> Duration,
) -> Vec<Share> {
    let (mut offers, mut waits) = (Vec::<Share>::new(), Vec::new());
    for (shard, nodes) in (0..).zip(holders) {
        waits.clear();
        waits.extend(nodes.iter().map(|&node| wait(node, shard)));
        let least = waits.iter().min().copied().unwrap_or_default();
        let bearable = least + (least + TOLERANCE).min(MAX_TOLERANCE);
        for (&node, _) in nodes.iter().zip(&waits).filter(|(_, wait)| **wait <= bearable) {
            match offers.iter_mut().find(|offer| offer.node == node) {
                Some(offer) => offer.shards.push(shard),
                None => offers.push(Share { node, shards: vec![shard] }),
            }
        }
    }
    offers.shuffle(&mut rand::rng());

    let mut cover = Vec::new();
    let merit = |offer: &Share| (offer.node == me, offer.shards.len());
    while let Some(best) = (0..offers.len()).max_by_key(|&at| merit(&offers[at])) {
        let taken = offers.swap_remove(best);
        offers.retain_mut(|offer| {
            offer.shards.retain(|shard| taken.shards.binary_search(shard).is_err());
            !offer.shards.is_empty()
        });
        cover.push(taken);
    }
    cover
}

/// The best of the nodes that hold all of `shards` and have not been `asked`, and its wait.
pub fn stand_in(
    holders: &[Vec<MemberId>],
    shards: &[u16],
    asked: &[MemberId],
    wait: impl Fn(MemberId, u16) -> Duration,
) -> Option<(MemberId, Duration)> {
    let holders_of = |shard: &u16| &holders[usize::from(*shard)];
    let mut nodes = holders_of(shards.first()?).clone();
    nodes.retain(|node| {
        !asked.contains(node) && shards.iter().all(|s| holders_of(s).contains(node))
    });
    nodes.shuffle(&mut rand::rng());
    let longest = |node| Some((node, shards.iter().map(|&shard| wait(node, shard)).max()?));
    nodes.into_iter().filter_map(longest).min_by_key(|(_, wait)| *wait)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sixty shards on twelve nodes, in threes.
    fn holders() -> Vec<Vec<MemberId>> {
        (0..60)
            .map(|shard| (0..3).map(|copy| MemberId((3 * shard + copy) % 12)).collect())
            .collect()
    }

    fn covered(cover: &[Share]) -> Vec<u16> {
        let mut shards: Vec<u16> = cover.iter().flat_map(|share| share.shards.clone()).collect();
        shards.sort();
        shards
    }

    #[test]
    fn a_third_of_the_nodes_answer_for_each_shard_once() {
        let cover = choose(&holders(), MemberId(7), |_, _| Duration::ZERO);
        assert!(covered(&cover).into_iter().eq(0..60));
        assert_eq!((cover.len(), cover[0].node), (4, MemberId(7)));
    }

    #[test]
    fn no_shard_is_left_out_however_poor_its_replicas() {
        let wait = |node: MemberId, shard| {
            Duration::from_secs(u64::from(node.0 == 7) + u64::from(shard == 5))
        };
        let cover = choose(&holders(), MemberId(7), wait);
        assert!(covered(&cover).into_iter().eq(0..60));
        assert!(cover.iter().all(|share| share.node != MemberId(7)));
    }

    #[test]
    fn work_leaves_this_node_only_for_a_much_shorter_queue() {
        let first = |here_ms, elsewhere_ms| {
            let wait = |node: MemberId, _| {
                Duration::from_millis(if node.0 == 7 { here_ms } else { elsewhere_ms })
            };
            choose(&holders(), MemberId(7), wait)[0].node == MemberId(7)
        };
        assert_eq!([first(5, 0), first(20, 0), first(80, 50)], [true, false, true]);
    }

    #[test]
    fn a_stand_in_holds_every_shard() {
        let best = |shards: &[u16]| {
            let wait = |node: MemberId, _| Duration::from_secs(node.0);
            stand_in(&holders(), shards, &[MemberId(0)], wait).map(|(node, _)| node.0)
        };
        assert_eq!([best(&[0, 4, 8]), best(&[0, 1])], [Some(1), None]);
    }
}
