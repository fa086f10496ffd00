//! Choosing the replicas that answer a search.

use rand::seq::SliceRandom;
use snapdex_protocol::MemberId;

/// The shards that one node answers for.
#[derive(Debug, PartialEq, Eq)]
pub struct Share {
    pub node: MemberId,
    pub shards: Vec<u16>,
}

/// Picks one replica of each shard, given the nodes that hold each: this node's own first, and
/// then, again and again, the node that can take most of what is left. Ties fall at random, which
/// spreads the load. A replica that is not `promising` is used only if its shard has no other.
pub fn choose(
    holders: &[Vec<MemberId>],
    me: MemberId,
    promising: impl Fn(MemberId, u16) -> bool,
) -> Vec<Share> {
    let mut offers: Vec<Share> = Vec::new();
    for (shard, nodes) in (0..).zip(holders) {
        let has_promising = nodes.iter().any(|&node| promising(node, shard));
        for &node in nodes.iter().filter(|&&node| !has_promising || promising(node, shard)) {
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
        let cover = choose(&holders(), MemberId(7), |_, _| true);
        assert!(covered(&cover).into_iter().eq(0..60));
        assert_eq!((cover.len(), cover[0].node), (4, MemberId(7)));
    }

    #[test]
    fn no_shard_is_left_out_however_poor_its_replicas() {
        let cover = choose(&holders(), MemberId(7), |node, shard| node.0 != 7 && shard != 5);
        assert!(covered(&cover).into_iter().eq(0..60));
        assert!(cover.iter().all(|share| share.node != MemberId(7)));
    }
}
