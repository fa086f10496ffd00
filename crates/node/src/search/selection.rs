//! Choosing the replicas that answer a search.
//!
//! Three things are wanted. Few nodes should be asked, since each costs messages and may be the slow
//! one. All should be equally busy, since a search waits for the busiest. And a query should go where
//! it went before, since its counts are kept there. So each node has a *price*, which is drawn from the
//! query. The shards are taken in turn, from one that the query picks. For each that is not yet covered, a
//! holder is added that is cheap and has much of what is left:
//!
//! ```text
//!   shards   0 1 2 3 4 5 6 7 8
//!   node a   ━━━━━━━                 of those with shard 0, a has most
//!   node b     ─────────
//!   node c         ───────
//!   node d           ━━━━━━━━━       and of those with shard 4, d has, unless it is dear
//! ```
//!
//! That gives the query's *usual* nodes. Then it is done again, with each node's load added to its price
//! and something off for the usual ones, so that a cover which steps round a busy node soon steps back.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use snapdex_protocol::MemberId;

/// A replica is passed over if it would wait this much longer than another, and twice as long.
const TOLERANCE: Duration = Duration::from_millis(10);
/// Or this much longer, whatever the ratio.
const MAX_TOLERANCE: Duration = Duration::from_millis(200);
/// The price of a node whose cores are all busy. Asking a node for only half of its shards costs 1.
const FULL_PRICE: f32 = 12.0;
/// The most that a query adds to a price.
const WHIM: f32 = 0.5;
/// The most that it takes off for its usual nodes. Queries differ, so that some give way before others.
const HABIT: f32 = 1.5;

/// The shards that one node answers for.
#[derive(Debug, PartialEq, Eq)]
pub struct Selected {
    pub node: MemberId,
    pub shards: Vec<u16>,
}

/// What replicas are chosen by.
pub trait CostModel {
    /// How long a replica would keep the search waiting.
    fn wait(&self, node: MemberId, shard: u16) -> Duration;

    /// How many searches a node has had for each of its cores, lately.
    fn load(&self, node: MemberId) -> f32;
}

/// What one node could do. Shards are known by their places among those to be covered.
struct Offer {
    node: MemberId,
    price: f32,
    places: Vec<usize>,
    is_taken: bool,
}

/// Picks one replica of each of `shards`, given the nodes that hold each. A replica whose wait is far
/// longer than another's is left out. If this node has all of them even so, it asks nobody else.
pub fn choose(
    holders: &[Vec<MemberId>],
    shards: &[u16],
    me: MemberId,
    query: u64,
    costs: &impl CostModel,
) -> Vec<Selected> {
    let mut offers = offers(holders, shards, query, costs);
    if offers.iter().any(|offer| offer.node == me && offer.places.len() == shards.len()) {
        return vec![Selected { node: me, shards: shards.into() }];
    }
    let first = query as usize % shards.len().max(1);
    take_enough(&mut offers, shards.len(), first);
    let habit = HABIT * fraction(query);
    for offer in &mut offers {
        let is_usual = std::mem::take(&mut offer.is_taken);
        offer.price += FULL_PRICE * costs.load(offer.node) - if is_usual { habit } else { 0.0 };
    }
    take_enough(&mut offers, shards.len(), first);

    // A shard that several of those nodes have goes to the cheapest.
    offers.retain(|offer| offer.is_taken);
    offers.sort_by(|a, b| a.price.total_cmp(&b.price));
    let mut left: Vec<_> = shards.iter().copied().map(Some).collect();
    let shares = offers.into_iter().map(|Offer { node, places, .. }| Selected {
        node,
        shards: places.into_iter().filter_map(|place| left[place].take()).collect(),
    });
    shares.filter(|share| !share.shards.is_empty()).collect()
}

fn offers(
    holders: &[Vec<MemberId>],
    shards: &[u16],
    query: u64,
    costs: &impl CostModel,
) -> Vec<Offer> {
    let (mut offers, mut by_node, mut waits) = (Vec::new(), HashMap::default(), Vec::new());
    for (place, &shard) in shards.iter().enumerate() {
        let nodes = &holders[usize::from(shard)];
        waits.clear();
        waits.extend(nodes.iter().map(|&node| costs.wait(node, shard)));
        let least = waits.iter().min().copied().unwrap_or_default();
        let bearable = least + (least + TOLERANCE).min(MAX_TOLERANCE);
        for (&node, _) in nodes.iter().zip(&waits).filter(|(_, wait)| **wait <= bearable) {
            let at = *by_node.entry(node).or_insert_with(|| {
                let price = WHIM * fraction((query, node));
                offers.push(Offer { node, price, places: Vec::new(), is_taken: false });
                offers.len() - 1
            });
            offers[at].places.push(place);
        }
    }
    offers
}

/// A number from 0 to 1 that every node draws alike.
fn fraction(from: impl Hash) -> f32 {
    FixedState::default().hash_one(from) as f32 / u64::MAX as f32
}

/// Takes offers until they have every place between them, beginning with the `first`.
fn take_enough(offers: &mut [Offer], places: usize, first: usize) {
    let mut bidders = vec![Vec::new(); places];
    for (at, offer) in offers.iter().enumerate() {
        offer.places.iter().for_each(|&place| bidders[place].push(at));
    }
    let most = offers.iter().map(|offer| offer.places.len()).max().unwrap_or(0);
    for place in (first..places).chain(0..first) {
        let cost = |offer: &Offer| {
            let left = offer.places.iter().filter(|&&place| !bidders[place].is_empty());
            offer.price + most as f32 / left.count() as f32
        };
        let costs = bidders[place].iter().map(|&at| (at, cost(&offers[at])));
        if let Some((cheapest, _)) = costs.min_by(|a, b| a.1.total_cmp(&b.1)) {
            offers[cheapest].is_taken = true;
            offers[cheapest].places.iter().for_each(|&place| bidders[place].clear());
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::search::loads::LOAD_HALF_LIFE;

    /// The loads of some nodes, and a rule for waits.
    struct Given<F>(HashMap<MemberId, f32>, F);

    impl<F: Fn(u64, u16) -> u64> CostModel for Given<F> {
        fn wait(&self, node: MemberId, shard: u16) -> Duration {
            Duration::from_millis(self.1(node.0, shard))
        }

        fn load(&self, node: MemberId) -> f32 {
            self.0.get(&node).copied().unwrap_or_default()
        }
    }

    /// Chooses for node 7, and checks that every shard is answered for once, by a holder.
    fn cover(holders: &[Vec<MemberId>], query: u64, costs: &impl CostModel) -> Vec<Selected> {
        let all: Vec<_> = (0..holders.len() as u16).collect();
        let (cover, mut covered) = (choose(holders, &all, MemberId(7), query, costs), vec![]);
        for Selected { node, shards } in &cover {
            assert!(shards.iter().all(|&shard| holders[usize::from(shard)].contains(node)));
            covered.extend_from_slice(shards);
        }
        covered.sort();
        assert_eq!(covered, all);
        cover
    }

    /// How searches were spread over some nodes.
    #[derive(Debug)]
    pub struct Spread {
        /// How many nodes a search asked.
        pub asked: f32,
        /// How many times the mean the busiest did. A node that is down counts in that mean.
        pub busiest: f32,
        /// How often a shard went to the same node as when the query last came.
        pub loyalty: f32,
    }

    /// Runs searches of very uneven weight over nodes that are 80% busy on the whole.
    pub fn spread(holders: &[Vec<MemberId>], down: Option<MemberId>) -> Spread {
        const SEARCHES: u64 = 6000;
        const SEARCHES_A_SECOND: f32 = 6000.0;
        let memory = SEARCHES_A_SECOND * LOAD_HALF_LIFE.as_secs_f32() / std::f32::consts::LN_2;
        let loads = holders.iter().flatten().map(|&node| (node, 0.8)).collect();
        let mut given = Given(loads, |node, _| 1000 * u64::from(down == Some(MemberId(node))));
        let mean = holders.len() as f32 / given.0.len() as f32;
        let (mut asked, mut loyal) = (0, 0);
        let (mut work, mut went) = (HashMap::<_, f32>::default(), HashMap::default());
        for search in 0..3 * SEARCHES {
            given.0.values_mut().for_each(|load| *load -= *load / memory);
            let weight = if fraction(search) < 0.05 { 12.0 } else { 0.42 };
            let query = FixedState::default().hash_one(search % SEARCHES);
            for Selected { node, shards } in cover(holders, query, &given) {
                let load = 0.8 * weight * shards.len() as f32 / mean / memory;
                *given.0.entry(node).or_default() += load;
                let is_loyal = |&&shard: &&u16| went.insert((query, shard), node) == Some(node);
                let again = shards.iter().filter(is_loyal).count();
                if search >= 2 * SEARCHES {
                    *work.entry(node).or_default() += load;
                    (loyal, asked) = (loyal + again, asked + 1);
                }
            }
        }
        let each = |total: usize| total as f32 / SEARCHES as f32;
        let most = work.values().copied().fold(0.0, f32::max);
        Spread {
            asked: each(asked),
            busiest: most * given.0.len() as f32 / work.values().sum::<f32>(),
            loyalty: each(loyal) / holders.len() as f32,
        }
    }

    /// Sixty shards on twelve nodes, in threes.
    fn threes() -> Vec<Vec<MemberId>> {
        (0..60).map(|at| (0..3).map(|copy| MemberId((3 * at + copy) % 12)).collect()).collect()
    }

    #[test]
    fn a_query_keeps_to_its_nodes_and_others_go_elsewhere() {
        let ask = |query| cover(&threes(), query, &Given(HashMap::default(), |_, _| 0));
        assert_eq!((ask(1).len(), ask(1)), (4, ask(1)));
        assert!((2..10).any(|query| ask(query) != ask(1)));
    }

    #[test]
    fn no_shard_is_left_out_however_poor_its_replicas() {
        let wait = |node, shard| 1000 * (u64::from(node == 7) + u64::from(shard == 5));
        for query in 0..20 {
            let cover = cover(&threes(), query, &Given(HashMap::default(), wait));
            assert!(cover.iter().all(|share| share.node != MemberId(7)));
        }
    }

    #[test]
    fn work_leaves_a_node_that_has_it_all_only_for_a_much_shorter_queue() {
        let stays = |here_ms, elsewhere_ms| {
            let wait = |node, _| if node == 7 { here_ms } else { elsewhere_ms };
            let loads = [(MemberId(7), 0.9)].into_iter().collect();
            let holders = vec![[6, 7, 8].map(MemberId).to_vec(); 5];
            cover(&holders, 0, &Given(loads, wait))[0].node == MemberId(7)
        };
        assert_eq!([stays(5, 0), stays(20, 0), stays(80, 50)], [true, false, true]);
    }
}
