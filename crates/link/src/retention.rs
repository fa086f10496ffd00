//! How much of the feed the database must keep.
//!
//! A replica that restarts needs the feed from its last checkpoint on. We keep it for all of them
//! while that is cheap, and for a majority of each shard whatever it costs. So any minority can be
//! lost and leave a replica that can go on; one that finds its part gone copies a peer's files.

use std::collections::HashMap;

use snapdex_mvcc::{Position, ShardId};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::ClusterMap;
use snapdex_protocol::status::NodeReport;

use crate::Feed;

/// A minority that is further behind than this is not waited for.
const MAX_RECORDS_FOR_STRAGGLERS: usize = 1 << 20;

/// The position that each replica last said it had made durable.
#[derive(Default)]
pub struct Retention {
    durable: HashMap<(ShardId, MemberId), Position>,
}

impl Retention {
    /// Takes in the reports of the nodes that answered.
    pub fn update(&mut self, map: &ClusterMap, reports: HashMap<MemberId, NodeReport>) {
        self.durable.retain(|(shard, node), _| {
            !reports.contains_key(node) && !map.has_dropped(shard.generation)
        });
        for (node, report) in reports {
            let replicas = report.replicas.into_iter();
            self.durable.extend(replicas.map(|r| ((r.shard, node), r.durable_position)));
        }
    }

    /// The position up to which no generation in `map` needs the feed.
    pub fn needless_through(&self, map: &ClusterMap, feed: &Feed) -> Position {
        let (mut all, mut majorities) = (feed.head(), feed.head());
        for layout in map.layouts.values() {
            for (shard, nodes) in layout.iter() {
                let durable = |node| self.durable.get(&(shard, node)).copied();
                let mut positions: Vec<Position> =
                    nodes.iter().map(|&node| durable(node).unwrap_or(layout.start)).collect();
                positions.sort();
                all = all.min(positions[0]);
                majorities = majorities.min(positions[(positions.len() - 1) / 2]);
            }
        }
        if feed.records_after(all) > MAX_RECORDS_FOR_STRAGGLERS { majorities } else { all }
    }
}
