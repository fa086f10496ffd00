//! Notices that the nodes know a history that the database lacks.
//!
//! A database that was restored from a backup finds that the cluster has heard from later
//! incarnations than its own, so that its streams are fenced and its generations refused. A deposed
//! leader finds the same, and so does a copy of the database that runs beside the original. Only the
//! first may take an incarnation above what it has met.
//!
//! So *after* it has seen the evidence, the link asks the nodes which incarnation they get a fresh
//! snapshot from. A deposed leader gives out none, and the nodes never ask a copy at another
//! address. If they name this incarnation, no later one exists in its history.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use snapdex_mvcc::{FeedCursor, Generation, Incarnation};
use snapdex_protocol::MemberId;
use snapdex_protocol::status::{NodeReport, ReplicaReport};
use snapdex_protocol::to_node::{ChangeMap, GetNodeReport, IdentifyDatabase, LONG_POLL};
use tokio::time::timeout;

use crate::CommitFeed;
use crate::link::incarnation_of;
use crate::node_client::NodeClient;

/// How long the first look at the nodes waits for those that do not answer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

/// What the nodes know and the database lacks. At least one of the fields is present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForeignHistory {
    /// The highest incarnation that is in the way of this one. The next must have a higher number.
    pub later: Option<Incarnation>,
    /// How far a node had read a feed that is not the database's. A single node with a disk from an
    /// abandoned history can report this at any time.
    pub diverged_at: Option<FeedCursor>,
    /// The incarnation that built the latest of the database's own indexes of which more than one
    /// node has read such a feed. The database has lost commits that it made after that build.
    pub diverged_since: Option<Incarnation>,
}

/// Collects and confirms the evidence for one incarnation.
pub struct ForeignHistoryDetector {
    incarnation: Incarnation,
    /// The highest incarnation that a shard of the database's indexes has heard from.
    highest_in_streams: Mutex<Incarnation>,
    /// How far each node had read the feed of each of those indexes, at the last poll.
    readers: Mutex<Vec<(Generation, MemberId, FeedCursor)>>,
    /// The last [`ForeignHistory::diverged_since`], which need not be reported again.
    reported: Mutex<Option<Incarnation>>,
}

impl ForeignHistoryDetector {
    pub fn new(incarnation: Incarnation) -> Self {
        ForeignHistoryDetector {
            incarnation,
            highest_in_streams: Mutex::new(incarnation),
            readers: Mutex::default(),
            reported: Mutex::default(),
        }
    }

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

    /// Takes note of the streams of those replicas that `matter`.
    pub fn note_streams(
        &self,
        reports: &HashMap<MemberId, NodeReport>,
        matter: impl Fn(&ReplicaReport) -> bool,
    ) {
        let replicas = reports.values().flat_map(|report| &report.replicas);
        let heard = replicas.filter(|replica| matter(replica)).map(|it| it.stream.incarnation);
        let mut highest = self.highest_in_streams.lock();
        *highest = heard.fold(*highest, Ord::max);
    }

    /// Waits briefly for a first map, and for the nodes' reports.
    pub async fn survey(&self, nodes: &NodeClient, matter: impl Fn(&ReplicaReport) -> bool) {
        let members = nodes.network.nodes();
        let request = GetNodeReport::default();
        let has_map = async {
            let mut maps = nodes.map.subscribe();
            let _ = maps.wait_for(|map| members.is_empty() || !map.is_placeholder()).await;
        };
        let (reports, _) = tokio::join!(
            nodes.network.call_all(&members, &request, SURVEY_TIMEOUT),
            timeout(SURVEY_TIMEOUT, has_map)
        );
        self.note_streams(&reports, &matter);
        self.note_readers(&reports, &matter);
    }

    /// The evidence so far, if there is any and the nodes confirm that this is their database.
    pub async fn confirmed(&self, nodes: &NodeClient, feed: &CommitFeed) -> Option<ForeignHistory> {
        let in_streams = Some(*self.highest_in_streams.lock()).filter(|&it| it > self.incarnation);
        let later = in_streams.max(self.later_in_map(nodes).await);
        let diverged_at = feed.take_diverged_reader();
        let members = nodes.network.nodes();
        let readers = self.readers.lock().clone();
        let unreported = || {
            diverged_since(&readers, members.len(), feed)
                .filter(|&it| Some(it) > *self.reported.lock())
        };
        if later.is_none() && diverged_at.is_none() && unreported().is_none() {
            return None;
        }
        let answers = nodes.network.call_all(&members, &IdentifyDatabase, 2 * LONG_POLL).await;
        let nonces: Vec<_> = answers.into_values().flatten().collect();
        if nonces.is_empty() || nonces.iter().any(|it| it.random != self.incarnation.nonce()) {
            diverged_at.inspect(|&cursor| feed.note_diverged_reader(cursor));
            return None;
        }
        // Only now is the feed known to have all that those readers can have got from its history.
        let diverged_since = unreported();
        diverged_since.inspect(|&it| *self.reported.lock() = Some(it));
        let is_found = later.is_some() || diverged_at.is_some() || diverged_since.is_some();
        is_found.then_some(ForeignHistory { later, diverged_at, diverged_since })
    }

    /// The incarnation of the map's latest generation, if that is later than ours. The cached copy
    /// may have come from one node's old disk, so the map's leader has the last word.
    async fn later_in_map(&self, nodes: &NodeClient) -> Option<Incarnation> {
        let later = |latest| {
            Some(incarnation_of(latest)).filter(|it| it.number() > self.incarnation.number())
        };
        later(nodes.map.get().latest)?;
        let no_change = ChangeMap::Drop(Vec::new());
        later(timeout(LONG_POLL, nodes.change_map(&no_change)).await.ok()?.ok()?.latest)
    }
}

/// Computes [`ForeignHistory::diverged_since`]. One node is not enough if there are more, since its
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
