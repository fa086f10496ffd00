//! The messages between the root and its leaves.
//!
//! Aggregations form a tree, but their requests and replies travel as flat lists, in pre-order.
//! Both sides have the search request, so both know the shape of the tree. No message can be nested
//! deeply enough to overflow a stack.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use snapdex_query::{
    Aggregation, AggregationKind, CountAnswer, CountQuestion, Metric, MetricKind, OrderBy, Ranking,
    Request, ValuesSource,
};
use snapdex_schema::{Error, ErrorKind, FieldType, Key, Mapping, Result};

use crate::aggregation_shape::GroupingRules;
use crate::metric_state::MetricState;
use crate::ordered_key::OrderedKey;
use crate::prefix_counts::{NumberPrefix, PrefixCounts};

/// What the root asks in one round. Every leaf that is asked gets the same request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundRequest {
    /// What the earlier [stages](crate::stages) of the search have found.
    pub(crate) rankings: Vec<Ranking>,
    pub(crate) terms: TermsRequest,
    pub(crate) questions: Vec<CountQuestion>,
    pub(crate) task: HitsRequest,
    pub(crate) requests: AggregationRequests,
}

/// One leaf's response to a [`RoundRequest`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundResponse {
    pub(crate) findings: TermFindings,
    pub(crate) counts: Vec<CountAnswer>,
    pub(crate) statistics: Vec<TermStatistics>,
    pub(crate) hits: Option<TopHits>,
    pub(crate) provisional: Option<LocallyScoredHits>,
    pub(crate) replies: Vec<AggregationReply>,
}

/// A round's part in the [expansion](crate::expansion) of the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TermsRequest {
    /// The request needs none.
    None,
    /// The round asks only for the leaf's [`TermFindings`].
    Find,
    /// The leaf must first rewrite the request with these findings, which are the whole index's.
    Rewrite(Arc<TermFindings>),
}

/// What some visible docs say about a request's terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermFindings {
    /// The result of each lookup.
    pub terms: Vec<FoundTerms>,
    /// For each `knn` query, the distances and the keys of the nearest rows, nearest first.
    pub neighbours: Vec<Vec<(f64, Key)>>,
    /// Those of the scored terms that the request itself names.
    pub statistics: Vec<TermStatistics>,
}

/// The result of one lookup, with the totals of its field as in [`TermStatistics`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FoundTerms {
    pub field_docs: u64,
    pub field_length: u64,
    /// Best first.
    pub terms: Vec<FoundTerm>,
}

/// A term that at least one visible doc has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FoundTerm {
    pub text: String,
    pub similarity: f32,
    pub docs: u64,
}

/// What a round asks about hits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HitsRequest {
    /// Nothing.
    None,
    /// The number of matches, and the statistics that their scores depend on. The leaf may also
    /// send `provisional_hits` [`LocallyScoredHits`], which can make a second round unnecessary.
    Count { provisional_hits: usize },
    /// The given number of best hits.
    Rank(usize, StatisticsSource),
}

/// Which statistics a leaf must score with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StatisticsSource {
    /// The leaf's own, because it has all the rows.
    Local,
    Global(Vec<TermStatistics>),
}

/// The BM25 statistics of one scored term, over visible docs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermStatistics {
    /// The number of docs that have any term in the field.
    pub field_docs: u64,
    /// The total length of the field in those docs.
    pub field_length: u64,
    /// The number of docs that have this term (its document frequency).
    pub term_docs: u64,
}

/// The best hits, and what is known of all the matches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TopHits<Nested = Vec<ChildHits>> {
    pub total: u64,
    pub max_score: Option<f32>,
    pub best: Vec<Hit<Nested>>,
    /// Whether the leaf has more hits for the page. They would all sort after `best`.
    pub has_more: bool,
}

/// One hit, as a leaf sends it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hit<Nested = Vec<ChildHits>> {
    /// Its sort values, and then its key.
    pub ordered_key: OrderedKey,
    pub score: f32,
    /// Its `_source` as JSON, if that is wanted.
    pub source: String,
    /// The columns that the request [fetches](snapdex_query::Request::fetched), as JSON.
    pub fetched: String,
    /// Its `_ignored` as JSON, if that is wanted and has any names.
    pub ignored: String,
    /// Its `_explanation` as JSON, if that is wanted.
    pub explanation: String,
    /// The places of the request's named queries that match it.
    pub matched_queries: Vec<u32>,
    /// Its value of the field that hits are collapsed by, if they are.
    pub group: OrderedKey,
    /// For a row, its best children for each of the request's `nested_hits`. For a child, its offset.
    pub nested: Nested,
}

impl<Nested> Hit<Nested> {
    /// All that it shows but its children, in the order in which that breaks ties.
    fn rank(&self, has_score: bool) -> impl Ord {
        let Hit { ordered_key, source, group, matched_queries, fetched, ignored, .. } = self;
        let score = has_score.then_some(self.score.to_bits());
        (ordered_key, source, score, group, matched_queries, fetched, ignored, &self.explanation)
    }
}

impl Hit {
    /// All that its `inner_hits` show.
    fn rank_by_children<'a>(&'a self, request: &'a Request) -> impl Ord {
        Vec::from_iter(self.nested.iter().zip(&request.nested_hits).map(|(children, of)| {
            let has_scores = of.request.needs_scores();
            let each = children.best.iter().map(|it| (it.nested.0, it.rank(has_scores)));
            (children.total, children.max_score.map(f32::to_bits), Vec::from_iter(each))
        }))
    }
}

/// The best children of one hit.
pub(crate) type ChildHits = TopHits<ChildOffset>;

/// A child's place among those of its row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChildOffset(pub u32);

/// A leaf's best hits by its own statistics: see `hits::local_scoring`. The ordered keys lack their
/// first value, which is the score.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LocallyScoredHits {
    pub hits: Vec<(DocScoreInputs, Hit)>,
    /// No omitted doc that has these inputs sorts before this key.
    pub runners_up: Vec<(DocScoreInputs, OrderedKey)>,
    /// Any other doc that was left out scored no more than this.
    pub threshold: Option<f32>,
}

/// All that a doc's score depends on, apart from statistics. Docs with equal inputs always tie.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DocScoreInputs(pub Vec<u32>);

/// What one round asks about aggregations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AggregationRequests {
    /// One request for each top-level aggregation, each followed by the requests for its
    /// sub-aggregations.
    pub list: Vec<AggregationRequest>,
    /// The most groups that any one reply may list.
    pub group_limit: usize,
    /// Whether these are about the request's `inner_hits`, in place of its aggregations.
    pub are_of_inner_hits: bool,
}

/// What the root asks about one aggregation, in one parent bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AggregationRequest {
    /// Nothing, and there is no reply.
    Skip,
    /// A metric's [`AggregationReply::Metric`].
    Metric,
    /// The [`AggregationReply::Count`] of distinct values.
    Distinct,
    /// The first distinct numbers after `after`. The reply is an [`AggregationReply::Numbers`].
    DistinctNumbers { after: Option<i64> },
    /// The `size` largest groups, and up to `spare` more that come close: a
    /// [`AggregationReply::TopGroups`].
    TopByCount { size: usize, spare: usize },
    /// The first `size` groups by the aggregation's [`ranking_key`], of those with at least
    /// `min_count` rows: an [`AggregationReply::TopGroups`]. It has more if later keys are needed to
    /// break a tie.
    TopByOrder { size: usize, min_count: u64 },
    /// The first groups after a key. The reply is an [`AggregationReply::Page`].
    Page { after: Option<OrderedKey>, limit: usize },
    /// An [`AggregationReply::Count`] for each of these groups, each followed by its
    /// [`inline_metrics`].
    CountGroups(Vec<OrderedKey>),
    /// Runs sub-aggregations inside each of these groups. One request follows for each
    /// sub-aggregation of each group.
    EnterGroups(Vec<OrderedKey>),
    /// Like `EnterGroups`, for every bucket that the search request lists. An
    /// [`AggregationReply::Count`] precedes the replies of each bucket.
    FixedBuckets,
    /// An [`AggregationReply::Prefixes`] for each of these ascending prefixes, about the numbers that
    /// have it. If there are none, one about all numbers.
    CountPrefixes(Vec<NumberPrefix>),
    /// The leaf's best [`AggregationReply::Hits`].
    Hits,
}

/// A leaf's reply to one [`AggregationRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AggregationReply {
    Count(u64),
    Metric(Box<MetricState>),
    TopGroups(Box<TopGroups>),
    Page(GroupPage),
    Numbers(DistinctNumbersPage),
    Prefixes(PrefixCounts),
    Hits(TopHits),
    /// Replaces top groups or a distinct count: the root must read the groups in pages instead.
    TooManyGroups,
}

/// The count and the metrics of the rows that have one key. It becomes a bucket if the root selects
/// it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupResult {
    pub ordered_key: OrderedKey,
    pub count: u64,
    /// Its aggregation's [`inline_metrics`]. There are none if it has no rows.
    pub metrics: Vec<MetricState>,
}

/// A list of groups, stored column by column. The root only compares and drops most of a leaf's top
/// groups. In this form they need no allocation to be built, decoded or freed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupColumns {
    /// All the ordered keys, end to end.
    pub ordered_keys: OrderedKey,
    pub key_lengths: Vec<u32>,
    pub counts: Vec<u64>,
    /// The same number for each group: the first of the [`inline_metrics`], and usually all.
    pub metrics: Vec<MetricState>,
}

/// A leaf's largest groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TopGroups {
    pub groups: GroupColumns,
    /// The first of the groups that were left out, in the requested order. It bounds all the
    /// others.
    pub best_omitted: Option<GroupResult>,
    /// The sum of the counts of all its groups.
    pub total: u64,
}

/// A run of a leaf's groups, in the order of their ordered keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupPage {
    pub groups: Vec<GroupResult>,
    pub has_more: bool,
    /// For a `terms`, the sum of the counts of all its groups, on any page.
    pub total: u64,
}

/// A run of a leaf's distinct numbers, ascending.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DistinctNumbersPage {
    pub numbers: Vec<i64>,
    pub has_more: bool,
}

/// The direct sub-metrics of an aggregation that are sent with each of its groups, each with its
/// index among the sub-aggregations. They then need no round and no pass of their own.
pub(crate) fn inline_metrics(of: &Aggregation) -> impl Iterator<Item = (usize, &Metric)> {
    /// This bounds what a group can take.
    const MAX_INLINE_METRICS: usize = 6;
    let metrics = of.subs.iter().enumerate().filter_map(|(place, sub)| {
        let AggregationKind::Metric(metric) = &sub.kind else { return None };
        (metric.kind != MetricKind::Cardinality).then_some((place, metric))
    });
    metrics.take(MAX_INLINE_METRICS)
}

/// The first key of the order of a `terms`, if a leaf can rank its groups by that.
#[derive(Clone, Copy)]
pub(crate) struct BucketOrderKey {
    /// An index into the [`inline_metrics`], and which value of that metric. `None` means the doc
    /// count.
    pub metric: Option<(usize, MetricKind)>,
    pub descending: bool,
    /// Whether its ties are broken only by the groups' keys.
    pub is_only_key: bool,
}

/// The key by which a leaf can rank the groups of a `terms`, if there is one.
pub(crate) fn ranking_key(of: &Aggregation) -> Option<BucketOrderKey> {
    let rules = GroupingRules::of(&of.kind);
    let first = rules.order.first().filter(|_| rules.min_count > 0 && !rules.returns_all_groups)?;
    let metric = match &first.by {
        OrderBy::Key => return None,
        OrderBy::Count => None,
        OrderBy::Sub { path, figure: metric_value } => {
            Some((inline_metrics(of).position(|(place, _)| *path == [place])?, (*metric_value)?))
        }
    };
    Some(BucketOrderKey {
        metric,
        descending: first.descending,
        is_only_key: rules.order.len() == 2,
    })
}

/// Sorts groups by ordered key, and adds up those that have the same. Runs that are in order are
/// merged.
pub(crate) fn add_up_groups(groups: &mut Vec<GroupResult>) {
    groups.sort_by(|a, b| a.ordered_key.cmp(&b.ordered_key));
    groups.dedup_by(|later, first| {
        let is_same = later.ordered_key == first.ordered_key;
        if is_same {
            first.add(later.count, std::mem::take(&mut later.metrics));
        }
        is_same
    });
}

fn max_key_bytes(group_limit: usize) -> usize {
    /// The average size allowed for a key, and the extra bytes allowed for all keys together.
    const BYTES_PER_KEY: usize = 16;
    const SPARE_BYTES: usize = 256;
    group_limit.saturating_mul(BYTES_PER_KEY).saturating_add(SPARE_BYTES)
}

/// How many of the first groups fit within a reply's group limit. It is at least one.
pub(crate) fn groups_that_fit(groups: &[GroupResult], group_limit: usize) -> usize {
    let mut room = max_key_bytes(group_limit);
    let fits = |group: &&GroupResult| {
        room = room.saturating_sub(group.ordered_key.bytes().len());
        room > 0
    };
    groups.iter().take(group_limit).take_while(fits).count().max(1)
}

/// Whether a `cardinality` of these values can be sent as [`DistinctNumbersPage`]s.
pub(crate) fn are_plain_numbers(values: &ValuesSource, mapping: &Mapping) -> bool {
    let kind = mapping.field(values.field).kind;
    values.missing.is_none() && !matches!(kind, FieldType::Keyword | FieldType::ScaledFloat { .. })
}

impl TopHits {
    /// The page that a request asks for, from each leaf's best hits.
    pub fn page(leaves: Vec<TopHits>, request: &Request) -> Result<TopHits> {
        let total = leaves.iter().map(|leaf| leaf.total).fold(0, u64::saturating_add);
        let max_score = leaves.iter().flat_map(|leaf| leaf.max_score).reduce(f32::max);
        let mut best: Vec<_> = leaves.into_iter().flat_map(|leaf| leaf.best).collect();
        // Ordered keys tie only if the snapshot sees a key twice, and even then it has just one
        // answer.
        let has_scores = request.needs_scores();
        best.sort_unstable_by(|a, b| {
            let order = a.rank(has_scores).cmp(&b.rank(has_scores));
            order.then_with(|| a.rank_by_children(request).cmp(&b.rank_by_children(request)))
        });
        if request.collapse.is_some() {
            let mut seen = foldhash::HashSet::default();
            best.retain(|hit| seen.insert(hit.group.clone()));
        }
        let best: Vec<Hit> = best.into_iter().skip(request.from).take(request.size).collect();
        match best.iter().all(|hit| hit.ordered_key.has_values(request.sort.len() + 1)) {
            true => Ok(TopHits { total, max_score, best, has_more: false }),
            false => Err(malformed()),
        }
    }
}

impl RoundRequest {
    /// How many requests about aggregations it has.
    pub fn aggregation_request_count(&self) -> usize {
        self.requests.list.len()
    }
}

/// About how much memory the root needs to merge and order a group, beyond the reply that has it.
pub(crate) const MERGE_BYTES_PER_GROUP: usize = 128;

impl RoundResponse {
    /// About how much more memory the root needs to merge its groups, which it does a list at a time.
    pub fn merge_bytes(&self) -> usize {
        let groups = self.replies.iter().map(|reply| match reply {
            AggregationReply::TopGroups(top) => top.groups.len(),
            AggregationReply::Page(page) => page.groups.len(),
            AggregationReply::Hits(hits) => hits.best.len(),
            AggregationReply::Prefixes(list) => list.counts.len(),
            AggregationReply::Count(_)
            | AggregationReply::Metric(_)
            | AggregationReply::Numbers(_)
            | AggregationReply::TooManyGroups => 0,
        });
        groups.max().unwrap_or(0) * MERGE_BYTES_PER_GROUP
    }

    /// Whether the leaf that sent this is certain to be asked again for its hits.
    pub fn awaits_statistics(&self) -> bool {
        !self.statistics.is_empty()
            && self.provisional.is_none()
            && self.hits.as_ref().is_some_and(|hits| hits.has_more)
    }
}

impl GroupColumns {
    pub fn len(&self) -> usize {
        self.counts.len()
    }

    /// Each group's key and count. If a peer sent columns of different lengths, it stops at the
    /// shortest.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut bytes = self.ordered_keys.bytes();
        let ordered_keys =
            self.key_lengths.iter().map_while(move |&len| bytes.split_off(..len as usize));
        ordered_keys.zip(self.counts.iter().copied())
    }

    pub fn metrics_of(&self, place: usize) -> &[MetricState] {
        let per_group = self.metrics_per_group();
        &self.metrics[place * per_group..][..per_group]
    }

    pub fn metrics_per_group(&self) -> usize {
        self.metrics.len() / self.len().max(1)
    }

    /// Keeps only the first `len` metrics of each group.
    pub fn truncate_metrics(&mut self, len: usize) {
        let mut places = (0..self.metrics_per_group()).cycle();
        self.metrics.retain(|_| places.next().is_some_and(|place| place < len));
    }

    pub fn to_groups(&self) -> Vec<GroupResult> {
        let group = |(place, (ordered_key, count))| GroupResult {
            ordered_key: OrderedKey::from_bytes(ordered_key),
            count,
            metrics: if self.metrics.is_empty() {
                Vec::new()
            } else {
                self.metrics_of(place).to_vec()
            },
        };
        let mut groups = Vec::with_capacity(self.len());
        groups.extend(self.iter().enumerate().map(group));
        groups
    }

    /// Adds a group with no rows and `metrics` empty metric states.
    pub fn push_empty(&mut self, ordered_key: &OrderedKey, metrics: usize) {
        self.ordered_keys.append(ordered_key);
        self.key_lengths.push(ordered_key.bytes().len() as u32);
        self.counts.push(0);
        self.metrics.resize_with(self.metrics.len() + metrics, MetricState::default);
    }

    /// Whether it fits within a reply's group limit.
    pub fn fits(&self, group_limit: usize) -> bool {
        self.len() <= group_limit && self.ordered_keys.bytes().len() <= max_key_bytes(group_limit)
    }
}

impl GroupResult {
    pub fn new(ordered_key: OrderedKey, count: u64) -> Self {
        GroupResult { ordered_key, count, metrics: Vec::new() }
    }

    /// Adds other rows of the same group.
    pub fn add(&mut self, count: u64, metrics: Vec<MetricState>) {
        self.count = self.count.saturating_add(count);
        if self.metrics.is_empty() {
            self.metrics = metrics;
        } else {
            self.metrics.iter_mut().zip(metrics).for_each(|(ours, theirs)| ours.add(theirs));
        }
    }
}

/// The error for a message that cannot belong to the search request.
pub(crate) fn malformed() -> Error {
    ErrorKind::Unavailable.because(
        "a node sent a message that does not fit the search; check that all run the same version",
    )
}
