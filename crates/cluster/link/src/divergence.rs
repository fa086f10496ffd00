//! Notices that the nodes have read a feed that the database lacks.
//!
//! The map's floor lags the last commit, so a database that has gone back only a little still gets the
//! epoch. The nodes may have heard of the commits that it has lost. A deposed leader lacks the end of
//! the feed too, so the evidence counts only if leadership is confirmed *after* it was seen.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::{FeedCursor, Generation, Incarnation};
use snapdex_protocol::MemberId;
use snapdex_protocol::status::{NodeReport, ReplicaReport};
use snapdex_protocol::to_node::{GetNodeReport, LONG_POLL};
use tokio::time::timeout;

use crate::generation_number::incarnation_of;
use crate::node_client::NodeClient;
use crate::{CommitFeed, Database};

/// How long the first look at the nodes waits for those that do not answer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

/// What the nodes know and the database lacks. At least one of the fields is present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Divergence {
    /// How far a node had read a feed that is not the database's. A single node with a disk from an
    /// abandoned history can report this at any time.
    pub diverged_at: Option<FeedCursor>,
    /// The incarnation that built the latest of the database's own indexes of which more than one
    /// node has read such a feed. The database has lost commits that it made after that build.
    pub diverged_since: Option<Incarnation>,
}

/// Collects and confirms the evidence for one incarnation.
#[derive(Default)]
pub struct DivergenceDetector {
    /// How far each node had read the feed of each of those indexes, at the last poll.
    readers: Mutex<Vec<(Generation, MemberId, FeedCursor)>>,
    /// The last [`Divergence::diverged_since`], which need not be reported again.
    reported: Mutex<Option<Incarnation>>,
}

impl DivergenceDetector {
    /// Takes note of how far those replicas that `matter` have read the feed.
    pub fn note_readers(
        &self,
        reports: &HashMap<MemberId, NodeReport>,
        matter: impl Fn(&ReplicaReport) -> bool,
    ) {
        let readers = reports.iter().flat_map(|(&node, report)| {
            let replicas = report.replicas.iter().filter(|replica| matter(replica));
            replicas.map(move |replica| (replica.shard.generation, node, replica.received))
        });
        *self.readers.lock() = readers.collect();
    }

    /// Waits briefly for the nodes' reports.
    pub async fn survey(&self, nodes: &NodeClient, matter: impl Fn(&ReplicaReport) -> bool) {
        let members = nodes.network.nodes();
        let reports =
            nodes.network.call_all(&members, &GetNodeReport::default(), SURVEY_TIMEOUT).await;
        self.note_readers(&reports, matter);
    }

    /// The evidence so far, if there is any and the database still leads.
    pub async fn confirmed(
        &self,
        nodes: &NodeClient,
        database: &dyn Database,
    ) -> Option<Divergence> {
        let feed = database.feed();
        let diverged_at = feed.take_diverged_reader();
        let members = nodes.network.nodes();
        let readers = self.readers.lock().clone();
        let unreported = || {
            diverged_since(&readers, members.len(), feed)
                .filter(|&it| Some(it) > *self.reported.lock())
        };
        if diverged_at.is_none() && unreported().is_none() {
            return None;
        }
        if !matches!(timeout(LONG_POLL, database.confirm_leadership()).await, Ok(Ok(()))) {
            diverged_at.inspect(|&cursor| feed.note_diverged_reader(cursor));
            return None;
        }
        // Only now is the feed known to have all that those readers can have got from its history.
        let diverged_since = unreported();
        diverged_since.inspect(|&it| *self.reported.lock() = Some(it));
        let is_found = diverged_at.is_some() || diverged_since.is_some();
        is_found.then_some(Divergence { diverged_at, diverged_since })
    }
}

/// Computes [`Divergence::diverged_since`]. One node is not enough if there are more, since its
/// disk may be from a copy of the cluster.
fn diverged_since(
    readers: &[(Generation, MemberId, FeedCursor)],
    nodes: usize,
    feed: &CommitFeed,
) -> Option<Incarnation> {
    let mut first_witnesses = BTreeMap::new();
    let diverged = readers.iter().filter(|(_, _, cursor)| feed.lacks(*cursor));
    let witnessed = diverged.filter(|(generation, node, _)| {
        nodes == 1 || first_witnesses.entry(*generation).or_insert(*node) != node
    });
    witnessed.map(|(generation, ..)| incarnation_of(*generation)).max()
}
