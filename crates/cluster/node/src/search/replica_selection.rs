//! Choosing the replicas that answer a search.
//!
//! There are three goals. Few nodes should be asked, since each costs messages and may be the slow
//! one. All should be equally busy, since a search waits for the busiest. And a query should go
//! where it went before, with the same shards, since its counts are cached there. So there are two
//! steps.
//!
//! First, the query alone picks its *usual* nodes, by a greedy set cover. The shards are taken in
//! turn, from one that the query picks. Each that is not yet covered adds the replica's node with
//! most of what is left:
//!
//! ```text
//!   shards   0 1 2 3 4 5 6 7 8
//!   node a   ━━━━━━━                 of those with shard 0, a has most
//!   node b     ─────────
//!   node c         ───────
//!   node d           ━━━━━━━━━       and of those with shard 4, d has
//! ```
//!
//! Then single shards move off nodes that are unavailable or starved, or much busier or slower to reach
//! than another node with that shard. A move usually adds a leaf, so all nodes that have cores to spare
//! count as equally busy. A move leaves the rest of the cover alone. The difference in load
//! that a move needs is derived from a hash of the query, so a busy node always sheds the same
//! queries first, and they warm the caches where they go.
//!
//! To avoid every node that has a queue would be unstable. The diverted searches miss the cache,
//! which makes queues on the neighbours, which divert more searches (see `journal/even-covers.md`).

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use snapdex_protocol::MemberId;

use super::node_loads::{LoadReport, SPARE_BELOW_LOAD};

/// A replica is passed over if it would wait this much longer than another, and twice as long.
const TOLERANCE: Duration = Duration::from_millis(10);
/// Or this much longer, whatever the ratio.
const MAX_TOLERANCE: Duration = Duration::from_millis(200);
/// In that comparison, the wait for a core is divided by this, because moving costs cache misses.
const QUEUE_DIVISOR: u32 = 10;

// The rest are in the units of `LoadReport::load`, in which 1 means that all of a node's cores are busy.

/// Every query leaves a node that is this much busier than another node with that shard.
const MAX_STICKINESS: f32 = 0.25;
/// The extra cost of a node that would not otherwise be a leaf.
const EXTRA_LEAF_COST: f32 = 0.04;
/// Among such nodes, this favours those that could take over most of the usual node's shards.
const SPLIT_COST: f32 = 0.01;
/// The extra cost of a starved node, which is thus used only when the other replicas have queues.
const STARVED_COST: f32 = 0.75;
/// A queue of this length adds 1. Every query thus leaves a queue long before it would be refused for it.
const QUEUE_PER_LOAD: Duration = Duration::from_millis(500);
/// A delay counts if it is this much longer than the best other node's wait, and half as long again.
const DELAY_NOISE: Duration = Duration::from_millis(3);
/// Each so much beyond that adds 1, which weighs far more than a queue. When all the replicas are
/// slow, it takes twice the best one's wait, so that an overload does not scatter the queries.
const DELAY_PER_LOAD: Duration = Duration::from_millis(16);

/// In the usual cover, a node's score is lowered at random by up to this, so that queries differ. Having
/// only half of its shards left to cover lowers it by 1.
const MAX_JITTER: f32 = 0.5;

/// The shards that one node answers for.
#[derive(Debug, PartialEq, Eq)]
pub struct SelectedNode {
    pub node: MemberId,
    pub shards: Vec<u16>,
}

/// The costs by which replicas are chosen.
pub trait CostModel {
    /// How long a replica would keep the search waiting, apart from the wait for a core.
    fn delay(&self, node: MemberId, shard: u16) -> Duration;

    /// How busy a node's cores are.
    fn report(&self, node: MemberId) -> LoadReport;
}

/// A node that holds some of the shards.
struct CandidateNode {
    node: MemberId,
    jitter: f32,
    /// The shards that it holds, by their places in the list to be covered.
    places: Vec<usize>,
}

/// Picks one replica of each of `shards`, given the nodes that hold each.
pub fn choose(
    replica_nodes: &[Vec<MemberId>],
    shards: &[u16],
    me: MemberId,
    query: u64,
    costs: &impl CostModel,
) -> Vec<SelectedNode> {
    // A node that has every shard searches them itself, unless it is slow. Clients send it any
    // query, so its cache is little reason to stay, and a queue is enough reason to leave.
    let has_all = shards.iter().all(|&shard| replica_nodes[usize::from(shard)].contains(&me));
    let queue_divisor = if has_all { 1 } else { QUEUE_DIVISOR };
    let wait = |node, shard| costs.delay(node, shard) + costs.report(node).wait / queue_divisor;
    let prompt_replica_nodes = |shard: u16| {
        let nodes = replica_nodes[usize::from(shard)].iter().copied();
        let least = nodes.clone().map(|node| wait(node, shard)).min().unwrap_or_default();
        let limit = least + (least + TOLERANCE).min(MAX_TOLERANCE);
        nodes.filter(move |&node| wait(node, shard) <= limit)
    };
    let may_stay = has_all && !costs.report(me).is_starved;
    if may_stay && shards.iter().all(|&shard| prompt_replica_nodes(shard).any(|node| node == me)) {
        return vec![SelectedNode { node: me, shards: shards.into() }];
    }

    // Step 1: the cover that this query gets while all nodes are idle.
    let mut nodes = usual_nodes(replica_nodes, shards, query);
    let mut shard_counts = HashMap::<MemberId, usize>::default();
    nodes.iter().for_each(|&node| *shard_counts.entry(node).or_default() += 1);
    // Step 2: move each shard to its cheapest prompt replica. The usual node has a discount.
    let stickiness = MAX_STICKINESS * fraction(query);
    let usual_nodes = nodes.clone();
    // The part of the shards of `usual` that `node` holds too.
    let overlap = |usual, node| {
        let of_usual = shards.iter().zip(&usual_nodes).filter(|&(_, &it)| it == usual);
        let holds = |&(&shard, _): &(&u16, _)| replica_nodes[usize::from(shard)].contains(&node);
        of_usual.clone().filter(holds).count() as f32 / of_usual.count() as f32
    };
    for (&shard, chosen) in shards.iter().zip(&mut nodes) {
        let usual = *chosen;
        let others = replica_nodes[usize::from(shard)].iter().filter(|&&node| node != me);
        let least_wait = others.map(|&node| wait(node, shard)).min().unwrap_or_default();
        let cost = |node| {
            let delay = costs.delay(node, shard).saturating_sub(least_wait * 3 / 2 + DELAY_NOISE);
            let LoadReport { wait, load, is_starved, .. } = costs.report(node);
            let is_asked = shard_counts.get(&node).is_some_and(|&count| count > 0);
            let busyness = load.max(SPARE_BELOW_LOAD)
                + if is_starved { STARVED_COST } else { 0.0 }
                + wait.div_duration_f32(QUEUE_PER_LOAD)
                + delay.div_duration_f32(DELAY_PER_LOAD.max(2 * least_wait));
            match (node == usual, is_asked) {
                (true, _) => busyness - stickiness,
                (false, true) => busyness,
                (false, false) => {
                    busyness + EXTRA_LEAF_COST + SPLIT_COST * (1.0 - overlap(usual, node))
                }
            }
        };
        let priced = prompt_replica_nodes(shard).map(|node| (node, cost(node)));
        *chosen = priced.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(usual, |(node, _)| node);
        if *chosen != usual {
            *shard_counts.entry(usual).or_default() -= 1;
            *shard_counts.entry(*chosen).or_default() += 1;
        }
    }

    // Group the shards by node.
    let mut selection: Vec<SelectedNode> = Vec::new();
    for (&shard, node) in shards.iter().zip(nodes) {
        match selection.iter_mut().rfind(|selected| selected.node == node) {
            Some(selected) => selected.shards.push(shard),
            None => selection.push(SelectedNode { node, shards: vec![shard] }),
        }
    }
    selection
}

/// The node for each of `shards` while all is well. Every root gets the same for the same query.
fn usual_nodes(replica_nodes: &[Vec<MemberId>], shards: &[u16], query: u64) -> Vec<MemberId> {
    let mut candidates = HashMap::<MemberId, CandidateNode>::default();
    for (place, &shard) in shards.iter().enumerate() {
        for &node in &replica_nodes[usize::from(shard)] {
            let new = || CandidateNode {
                node,
                jitter: MAX_JITTER * fraction((query, node)),
                places: Vec::new(),
            };
            candidates.entry(node).or_insert_with(new).places.push(place);
        }
    }
    let most = candidates.values().map(|candidate| candidate.places.len()).max().unwrap_or(0);
    let mut cover: Vec<Option<&CandidateNode>> = vec![None; shards.len()];
    let first = query as usize % shards.len().max(1);
    for place in (first..shards.len()).chain(0..first) {
        if cover[place].is_some() {
            continue;
        }
        let cost = |candidate: &CandidateNode| {
            let left = candidate.places.iter().filter(|&&place| cover[place].is_none()).count();
            candidate.jitter + most as f32 / left as f32
        };
        let of_shard =
            replica_nodes[usize::from(shards[place])].iter().map(|node| &candidates[node]);
        let best = of_shard.min_by(|a, b| cost(a).total_cmp(&cost(b)));
        let best = best.expect("the map gives every shard a replica");
        // A shard that several of the chosen nodes hold goes to any of them, as the query decides.
        for &place in &best.places {
            if cover[place].is_none_or(|other| best.jitter < other.jitter) {
                cover[place] = Some(best);
            }
        }
    }
    cover.into_iter().map(|candidate| candidate.expect("every shard is covered").node).collect()
}

/// A pseudo-random number from 0 to 1, which is the same on every node.
fn fraction(from: impl Hash) -> f32 {
    FixedState::default().hash_one(from) as f32 / u64::MAX as f32
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::search::node_loads::LOAD_HALF_LIFE;

    /// The loads of some nodes, and a rule for waits.
    struct FixedCosts<F>(HashMap<MemberId, f32>, F);

    impl<F: Fn(u64, u16) -> u64> CostModel for FixedCosts<F> {
        fn delay(&self, node: MemberId, shard: u16) -> Duration {
            Duration::from_millis(self.1(node.0, shard))
        }

        fn report(&self, node: MemberId) -> LoadReport {
            LoadReport {
                load: self.0.get(&node).copied().unwrap_or_default(),
                ..Default::default()
            }
        }
    }

    /// Chooses for node 7, and checks that every shard is answered for once, by a replica.
    fn cover(
        replica_nodes: &[Vec<MemberId>],
        query: u64,
        costs: &impl CostModel,
    ) -> Vec<SelectedNode> {
        let all: Vec<_> = (0..replica_nodes.len() as u16).collect();
        let cover = choose(replica_nodes, &all, MemberId(7), query, costs);
        let mut covered = vec![];
        for SelectedNode { node, shards } in &cover {
            assert!(shards.iter().all(|&shard| replica_nodes[usize::from(shard)].contains(node)));
            covered.extend_from_slice(shards);
        }
        covered.sort();
        assert_eq!(covered, all);
        cover
    }

    /// How searches were spread over some nodes.
    #[derive(Debug)]
    pub struct LoadSpread {
        /// How many nodes a search asked.
        pub asked: f32,
        /// How many times the mean the busiest did. A node that is down counts in that mean.
        pub busiest: f32,
        /// How often a shard went to the same node as when the query last came.
        pub affinity: f32,
    }

    /// Runs searches of very uneven weight over nodes that are 80% busy on the whole.
    pub fn spread(replica_nodes: &[Vec<MemberId>], down: Option<MemberId>) -> LoadSpread {
        const SEARCHES: u64 = 6000;
        const SEARCHES_PER_SECOND: f32 = 6000.0;
        let memory = SEARCHES_PER_SECOND * LOAD_HALF_LIFE.as_secs_f32() / std::f32::consts::LN_2;
        let loads = replica_nodes.iter().flatten().map(|&node| (node, 0.8)).collect();
        let mut given = FixedCosts(loads, |node, _| 1000 * u64::from(down == Some(MemberId(node))));
        let mean = replica_nodes.len() as f32 / given.0.len() as f32;
        let mut asked = 0;
        let mut loyal = 0;
        let (mut work, mut went) = (HashMap::<_, f32>::default(), HashMap::default());
        for search in 0..3 * SEARCHES {
            given.0.values_mut().for_each(|load| *load -= *load / memory);
            let weight = if fraction(search) < 0.05 { 12.0 } else { 0.42 };
            let query = FixedState::default().hash_one(search % SEARCHES);
            for SelectedNode { node, shards } in cover(replica_nodes, query, &given) {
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
        LoadSpread {
            asked: each(asked),
            busiest: most * given.0.len() as f32 / work.values().sum::<f32>(),
            affinity: each(loyal) / replica_nodes.len() as f32,
        }
    }

    /// Machines like those of `journal/where-the-time-goes.md`, as one root sees them.
    struct SharedHosts {
        /// The share of each node's cores that searches keep busy.
        busy: HashMap<MemberId, f32>,
        starved: Vec<MemberId>,
        search: u64,
    }

    impl SharedHosts {
        /// How long a leaf request of three shards keeps a core, in milliseconds.
        fn execution(&self, node: MemberId) -> f32 {
            if self.starved.contains(&node) { 7.0 } else { 1.3 + 1.5 * fraction(node).powi(2) }
        }
    }

    /// A number from -1 to 1, which is seldom near either.
    fn noise(from: impl Hash + Copy) -> f32 {
        fraction((from, 0)) + fraction((from, 1)) - 1.0
    }

    impl CostModel for SharedHosts {
        fn delay(&self, node: MemberId, _: u16) -> Duration {
            let millis = 3.0 + 2.0 * self.execution(node);
            Duration::from_secs_f32(millis * (0.8 * noise((node, self.search))).exp() / 1000.0)
        }

        fn report(&self, node: MemberId) -> LoadReport {
            // Queued searches count too, and heavy searches come and go.
            let load = 1.5 * self.busy[&node] * (1.0 + 0.4 * noise((self.search / 500, node)));
            let is_starved = self.starved.contains(&node);
            LoadReport { load: load.min(2.0), is_starved, ..Default::default() }
        }
    }

    /// Runs searches over nodes of 8 cores that differ in speed, and whose reports are noisy. Returns how
    /// many nodes a search asked, how many of those were `starved`, and how busy the busiest became.
    pub fn spread_on_shared_hosts(
        replica_nodes: &[Vec<MemberId>],
        starved: &[MemberId],
        searches_per_second: f32,
    ) -> [f32; 3] {
        const SEARCHES: u64 = 3000;
        const MEMORY: f32 = 500.0;
        let busy = replica_nodes.iter().flatten().map(|&node| (node, 0.0)).collect();
        let mut hosts = SharedHosts { busy, starved: starved.into(), search: 0 };
        let mut sums = [0.0; 3];
        for search in 0..2 * SEARCHES {
            hosts.search = search;
            hosts.busy.values_mut().for_each(|busy| *busy -= *busy / MEMORY);
            let cover = cover(replica_nodes, FixedState::default().hash_one(search), &hosts);
            for SelectedNode { node, shards } in &cover {
                let millis = hosts.execution(*node) * (0.25 + 0.25 * shards.len() as f32);
                *hosts.busy.entry(*node).or_default() +=
                    millis / 8000.0 * searches_per_second / MEMORY;
            }
            if search >= SEARCHES {
                sums[0] += cover.len() as f32;
                sums[1] += cover.iter().filter(|it| starved.contains(&it.node)).count() as f32;
                sums[2] += hosts.busy.values().copied().fold(0.0, f32::max);
            }
        }
        sums.map(|sum| sum / SEARCHES as f32)
    }

    /// Sixty shards on twelve nodes, in threes.
    fn threes() -> Vec<Vec<MemberId>> {
        (0..60).map(|at| (0..3).map(|copy| MemberId((3 * at + copy) % 12)).collect()).collect()
    }

    #[test]
    fn a_query_keeps_to_its_nodes_and_others_go_elsewhere() {
        let ask = |query| cover(&threes(), query, &FixedCosts(HashMap::default(), |_, _| 0));
        assert_eq!((ask(1).len(), ask(1)), (4, ask(1)));
        assert!((2..10).any(|query| ask(query) != ask(1)));
    }

    /// Sixty shards round a ring of forty nodes, which are numbered from 100.
    fn ring() -> Vec<Vec<MemberId>> {
        let row = |shard: u64| (0..3).map(move |copy| MemberId(100 + (shard * 2 / 3 + copy) % 40));
        (0..60).map(|shard| row(shard).collect()).collect()
    }

    #[test]
    fn avoiding_a_node_moves_only_its_own_shards() {
        let avoided = MemberId(120);
        let is_down = FixedCosts(HashMap::default(), |node, _| 1000 * u64::from(node == avoided.0));
        let is_busy = FixedCosts([(avoided, 1.0)].into_iter().collect(), |_, _| 0);
        for query in (0..200).map(|number| FixedState::default().hash_one(number)) {
            let usual = cover(&ring(), query, &FixedCosts(HashMap::default(), |_, _| 0));
            for changed in [cover(&ring(), query, &is_down), cover(&ring(), query, &is_busy)] {
                assert!(changed.iter().all(|selected| selected.node != avoided));
                for before in usual.iter().filter(|before| before.node != avoided) {
                    let after = changed.iter().find(|after| after.node == before.node).unwrap();
                    assert!(before.shards.iter().all(|shard| after.shards.contains(shard)));
                }
            }
        }
    }

    #[test]
    fn the_slower_a_node_is_to_reach_the_more_queries_leave_it() {
        let staying = |millis| {
            let costs =
                FixedCosts(HashMap::default(), |node, _| if node == 120 { millis } else { 4 });
            let queries = (0..300).map(|number| FixedState::default().hash_one(number));
            let leaves = queries.flat_map(|query| cover(&ring(), query, &costs));
            leaves.filter(|selected| selected.node == MemberId(120)).count()
        };
        let [equal, a_little_slower, slower, far_slower] = [4, 9, 11, 15].map(staying);
        assert_eq!((a_little_slower, far_slower), (equal, 0));
        assert!((equal / 4..equal * 3 / 4).contains(&slower), "{slower} of {equal}");
    }

    #[test]
    fn a_distant_replica_is_used_only_when_the_near_one_has_a_long_queue() {
        struct TwoSites(Duration);
        impl CostModel for TwoSites {
            fn delay(&self, node: MemberId, _: u16) -> Duration {
                Duration::from_millis(30 * node.0)
            }

            fn report(&self, node: MemberId) -> LoadReport {
                LoadReport { wait: self.0 * u32::from(node.0 == 0), ..Default::default() }
            }
        }
        let replica_nodes = [vec![MemberId(0), MemberId(1)]];
        for query in 0..20 {
            let chosen =
                |millis| cover(&replica_nodes, query, &TwoSites(Duration::from_millis(millis)));
            assert_eq!([0, 50, 200].map(|millis| chosen(millis)[0].node.0), [0, 0, 1]);
        }
    }

    #[test]
    fn no_shard_is_left_out_however_poor_its_replicas() {
        let wait = |node, shard| 1000 * (u64::from(node == 7) + u64::from(shard == 5));
        for query in 0..20 {
            let cover = cover(&threes(), query, &FixedCosts(HashMap::default(), wait));
            assert!(cover.iter().all(|leaf_search| leaf_search.node != MemberId(7)));
        }
    }

    #[test]
    fn work_leaves_a_starved_node_that_has_it_all_unless_the_others_are_down() {
        let replica_nodes = vec![[6, 7, 8].map(MemberId).to_vec(); 5];
        struct Starved(Duration);
        impl CostModel for Starved {
            fn delay(&self, node: MemberId, _: u16) -> Duration {
                self.0 * u32::from(node.0 != 7)
            }

            fn report(&self, node: MemberId) -> LoadReport {
                LoadReport { is_starved: node.0 == 7, ..Default::default() }
            }
        }
        for query in 0..20 {
            let stays = |millis| {
                let cover = cover(&replica_nodes, query, &Starved(Duration::from_millis(millis)));
                cover.iter().any(|it| it.node == MemberId(7))
            };
            assert_eq!([3, 1000].map(stays), [false, true]);
        }
    }

    #[test]
    fn work_leaves_a_node_that_has_it_all_only_for_a_much_shorter_queue() {
        let stays = |here_ms, elsewhere_ms| {
            let wait = |node, _| if node == 7 { here_ms } else { elsewhere_ms };
            let loads = [(MemberId(7), 0.9)].into_iter().collect();
            let replica_nodes = vec![[6, 7, 8].map(MemberId).to_vec(); 5];
            cover(&replica_nodes, 0, &FixedCosts(loads, wait))[0].node == MemberId(7)
        };
        assert_eq!([stays(5, 0), stays(20, 0), stays(80, 50)], [true, false, true]);
    }
}
