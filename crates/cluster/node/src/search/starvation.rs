//! Whether this node is *starved*: its host steals far more of its time than the other nodes' hosts do.
//!
//! Such a node holds up every search that it takes part in, as a leaf or as the root. So it says so in its
//! load reports, which sends leaf requests to other replicas, and to load balancers. It still serves
//! whatever it is sent.
//!
//! Only differences between machines count. At most a third of the nodes can be starved, and none is
//! when all of them lose alike.

use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use snapdex_protocol::Member;

/// A node becomes starved when it loses this many percent of its time more than the median node.
const STARVED_MARGIN: u32 = 30;
/// It recovers below this margin. The gap keeps it from flapping.
const RECOVERED_MARGIN: u32 = 20;
/// It must be over the margin in this many checks in a row, since the others' figures come late.
const CHECKS_TO_STARVE: u32 = 3;
const NODES_PER_STARVED_NODE: usize = 3;

/// This node's judgement of itself.
#[derive(Default)]
pub struct Starvation {
    checks_over_margin: AtomicU32,
}

impl Starvation {
    pub fn is_starved(&self) -> bool {
        self.checks_over_margin.load(Relaxed) >= CHECKS_TO_STARVE
    }

    /// Compares this node's stolen time with that of the other nodes, in percent.
    pub fn check(&self, me: &Member, stolen: u32, others: &[(&Member, u32)]) {
        // Nodes on one machine read the same counters, though not at the same moments.
        let comparable =
            |&(node, theirs)| if are_on_one_machine(me, node) { stolen } else { theirs };
        let mut all: Vec<u32> = others.iter().map(comparable).chain([stolen]).collect();
        all.sort_unstable();
        let median = all[all.len() / 2];
        let as_starved = all.iter().filter(|&&it| it >= stolen).count();
        let margin = if self.is_starved() { RECOVERED_MARGIN } else { STARVED_MARGIN };
        let is_over = stolen >= median.saturating_add(margin)
            && as_starved * NODES_PER_STARVED_NODE <= all.len();
        let before = self.checks_over_margin.load(Relaxed);
        self.checks_over_margin.store(if is_over { before.saturating_add(1) } else { 0 }, Relaxed);
    }
}

fn are_on_one_machine(one: &Member, other: &Member) -> bool {
    let [one, other] = [one, other].map(|node| {
        node.address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
    });
    let is_loopback =
        |host: &str| host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    one == other || is_loopback(one) || is_loopback(other)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(host: &str, number: usize) -> Member {
        let address = format!("{}:{}", host.replace('N', &number.to_string()), 9300 + number);
        Member { name: format!("node-{number}"), address }
    }

    /// The nodes that find themselves starved, once these figures have lasted.
    fn starved(host: &str, stolen: &[u32]) -> Vec<usize> {
        let nodes: Vec<_> = (0..stolen.len()).map(|number| node(host, number)).collect();
        let is_starved = |&me: &usize| {
            let mut others: Vec<_> = nodes.iter().zip(stolen.iter().copied()).collect();
            others.remove(me);
            let starvation = Starvation::default();
            (0..CHECKS_TO_STARVE).for_each(|_| starvation.check(&nodes[me], stolen[me], &others));
            starvation.is_starved()
        };
        (0..nodes.len()).filter(is_starved).collect()
    }

    #[test]
    fn only_a_few_nodes_that_lose_far_more_than_the_rest_are_starved() {
        let starved = |stolen: &[u32]| starved("10.0.0.N", stolen);
        assert_eq!(starved(&[12, 74, 8, 32, 15, 3, 58, 27, 9]), [1, 6]);
        assert_eq!(starved(&[0, 0, 50]), [2]);
        assert_eq!(starved(&[0, 0, 0, 0, 0, 60, 70, 80, 90]), [6, 7, 8]);
        assert_eq!(starved(&[0, 0, 0, 0, 60, 70, 80, 85, 95]), [8]);
        for stolen in [&[90][..], &[0, 90], &[70, 80, 90], &[0, 90, 90]] {
            assert_eq!(starved(stolen), [0; 0]);
        }
    }

    #[test]
    fn nodes_on_one_machine_are_never_starved() {
        for host in ["127.0.0.N", "localhost", "[::1]", "10.0.0.1", "search.example.com"] {
            assert_eq!(starved(host, &[0, 0, 0, 90]), [0; 0], "{host}");
        }
    }

    #[test]
    fn a_bad_moment_starves_nobody_and_a_starved_node_recovers_without_flapping() {
        let [me, second, third] = [0, 1, 2].map(|number| node("10.0.0.N", number));
        let starvation = Starvation::default();
        let after = |stolen| {
            starvation.check(&me, stolen, &[(&second, 10), (&third, 10)]);
            starvation.is_starved()
        };
        assert_eq!([90, 90, 35, 40, 40].map(after), [false; 5]);
        assert_eq!([40, 35, 30, 29, 35].map(after), [true, true, true, false, false]);
    }
}
