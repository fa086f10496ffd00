//! One search in progress, and what it expects of each replica.
//!
//! That is the node's outlook, and the search's own experience too: a replica that has let it down is
//! asked again only when the others have done so as often.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use snapdex_mvcc::{ShardId, Snapshot};
use snapdex_protocol::MemberId;
use snapdex_protocol::map::Layout;
use snapdex_query::Body;
use snapdex_schema::Error;
use snapdex_search::query_key;

use super::cover::{self, Prospects, Share};
use super::crew::Crew;
use super::outlook::News;
use super::question::Question;
use super::share::Setback;

/// The wait that is expected of a replica that is down or far behind.
pub const UNPROMISING: Duration = Duration::from_secs(60);
/// The same for each time that it has let this search down, so that they take turns.
const DISAPPOINTING: Duration = Duration::from_secs(3600);

/// One search in progress.
pub struct Search<'a> {
    pub crew: &'a Crew,
    pub layout: &'a Layout,
    pub body: &'a Body,
    pub question: &'a Arc<Question>,
    pub snapshot: Arc<Snapshot>,
    pub notes: Notes,
}

/// What a search gathers as it goes.
#[derive(Default)]
pub struct Notes {
    /// The body, if another node has needed it.
    text: OnceLock<Arc<str>>,
    /// The replicas that have let it down, oldest first, and those of them that are broken.
    failed: Mutex<Vec<(MemberId, u16)>>,
    broken: Mutex<Vec<(MemberId, u16)>>,
}

/// What a search expects of the replicas, at one moment.
struct Expectations<'a> {
    search: &'a Search<'a>,
    news: HashMap<MemberId, News>,
    failed: Vec<(MemberId, u16)>,
    /// Nodes that are not to be asked again.
    asked: &'a [MemberId],
}

impl Search<'_> {
    /// The body, as other nodes are sent it.
    pub fn text(&self) -> Arc<str> {
        self.notes.text.get_or_init(|| self.body.to_text().into()).clone()
    }

    /// The best cover of `shards`, as things stand.
    pub fn cover(&self, shards: &[u16]) -> Vec<Share> {
        self.expectations(&[]).cover(shards)
    }

    /// The longest wait for a core among the nodes that the whole search would now be sent to.
    pub fn queueing_delay(&self) -> Duration {
        let expected = self.expectations(&[]);
        let cover = expected.cover(&Vec::from_iter(0..self.layout.shards.len() as u16));
        let reports = cover.iter().filter_map(|share| expected.news.get(&share.node));
        reports.map(|report| report.wait).max().unwrap_or_default()
    }

    /// The error for when the time is up.
    pub fn lateness(&self) -> Error {
        let name = &self.layout.definition.name;
        match self.notes.failed.lock().last() {
            Some((_, shard)) => self.question.deadline.missed(&format!(
                "no replica of shard {shard} of [{name}] proved that it is caught up"
            )),
            None => {
                self.question.deadline.missed(&format!("the search of [{name}] did not finish"))
            }
        }
    }

    /// A cover of `shards` by others than the `asked`, unless some would keep it waiting this `long`.
    pub fn relief(&self, shards: &[u16], asked: &[MemberId], long: Duration) -> Option<Vec<Share>> {
        let expected = self.expectations(asked);
        let is_prompt = |Share { node, shards }: &Share| {
            shards.iter().all(|&shard| expected.wait(*node, shard) < long.min(DISAPPOINTING))
        };
        Some(expected.cover(shards)).filter(|relief| relief.iter().all(is_prompt))
    }

    fn expectations<'a>(&'a self, asked: &'a [MemberId]) -> Expectations<'a> {
        let (news, failed) = (self.crew.news(), self.notes.failed.lock().clone());
        Expectations { search: self, news, failed, asked }
    }

    /// Remembers a setback, which is the search's failure if a shard has no replica left.
    pub fn blame(&self, node: MemberId, setback: Setback) -> Setback {
        let (mut failed, mut broken) = (self.notes.failed.lock(), self.notes.broken.lock());
        match setback {
            Setback::Behind(ref shards) => failed.extend(shards.iter().map(|&shard| (node, shard))),
            Setback::Broken(shard, ref error) => {
                failed.push((node, shard));
                broken.push((node, shard));
                let mut holders = self.layout.shards.get(usize::from(shard)).into_iter().flatten();
                if holders.all(|&holder| broken.contains(&(holder, shard))) {
                    return error.clone().into();
                }
            }
            Setback::Failed(_) => {}
        }
        setback
    }
}

impl Expectations<'_> {
    fn cover(&self, shards: &[u16]) -> Vec<Share> {
        let Search { layout, crew, question, .. } = self.search;
        cover::choose(&layout.shards, shards, crew.me, query_key(&question.request.query), self)
    }
}

impl Prospects for Expectations<'_> {
    fn wait(&self, node: MemberId, number: u16) -> Duration {
        let Crew { me, network, executor, .. } = self.search.crew;
        let shard = ShardId { generation: self.search.layout.generation, number };
        let is_promising =
            if node == *me { executor.seems_current(shard) } else { !network.is_down(node) };
        let failures = self.failed.iter().filter(|&&failure| failure == (node, number)).count();
        self.news.get(&node).map_or(Duration::ZERO, |news| news.wait)
            + UNPROMISING * u32::from(!is_promising)
            + DISAPPOINTING * (failures + usize::from(self.asked.contains(&node))) as u32
    }

    fn load(&self, node: MemberId) -> f32 {
        self.news.get(&node).map_or(0.0, |news| news.load)
    }
}
