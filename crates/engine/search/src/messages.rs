//! What a gatherer asks of its shares, and what they say.
//!
//! Aggregations form a tree, but asks and replies travel as flat lists, in the order of a walk of
//! that tree. Both ends have the request, so both know the shape, and no message can be nested
//! deeply enough to overflow a stack.

use serde::{Deserialize, Serialize};
use snapdex_query::{Aggregation, AggregationKind, Metric, MetricKind, OrderBy, ValuesSource};
use snapdex_schema::{Error, ErrorKind, FieldType, Mapping};

use crate::hits::ProvisionalHits;
use crate::metric_state::MetricState;
use crate::ordered_key::OrderedKey;

/// One question, the same for every share that is asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundRequest {
    pub(crate) task: HitsRequest,
    pub(crate) requests: AggregationRequests,
}

/// One share's reply to a [`RoundRequest`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundResponse {
    pub(crate) statistics: Vec<TermStatistics>,
    pub(crate) hits: Option<TopHits>,
    pub(crate) provisional: Option<ProvisionalHits>,
    pub(crate) replies: Vec<AggregationReply>,
}

/// What a round asks about hits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HitsRequest {
    /// Nothing.
    None,
    /// How many matches there are, and the statistics that their scores depend on. The leaf may also
    /// send so many [`ProvisionalHits`], which can make a second round needless.
    Count { provisional_hits: usize },
    /// The best so many.
    Rank(usize, StatisticsSource),
}

/// Whose statistics the scores come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StatisticsSource {
    /// The share's, since it has all the rows.
    Local,
    Global(Vec<TermStatistics>),
}

/// BM25's figures for one scored word, over visible docs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermStatistics {
    /// The docs with any word in the field.
    pub field_docs: u64,
    /// How many words they have there.
    pub field_length: u64,
    /// The docs with this word.
    pub term_docs: u64,
}

/// The best hits, and what is known of all the matches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TopHits {
    pub total: u64,
    pub max_score: Option<f32>,
    pub best: Vec<Hit>,
    /// Whether asking for a whole page might bring others, which would come after all of these.
    pub has_more: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hit {
    /// Its sort values, and then its key.
    pub ordered_key: OrderedKey,
    pub score: f32,
    /// Its `_source` as JSON, if that is wanted.
    pub source: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AggregationRequests {
    /// One for each top-level aggregation, each followed by those that it announces.
    pub list: Vec<AggregationRequest>,
    /// The most groups that any one reply may list.
    pub group_limit: usize,
}

/// A question about one aggregation, in one bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AggregationRequest {
    /// Nothing, and there is no reply.
    Skip,
    /// A metric's [`AggregationReply::Metric`].
    Metric,
    /// The [`AggregationReply::Count`] of distinct values.
    Distinct,
    /// The first distinct numbers after one: a [`AggregationReply::Numbers`].
    DistinctNumbers { after: Option<i64> },
    /// The `size` largest groups, and up to `spare` more that come close: a [`AggregationReply::TopGroups`].
    TopByCount { size: usize, spare: usize },
    /// The first `size` groups by the aggregation's [`ranking_key`], of those with at least
    /// `min_count` rows: a [`AggregationReply::TopGroups`]. It has more if later keys are needed to break a tie.
    TopByOrder { size: usize, min_count: u64 },
    /// The first groups after a label: a [`AggregationReply::Page`].
    Page { after: Option<OrderedKey>, limit: usize },
    /// A [`AggregationReply::Count`] for each of these groups, each followed by its [`inline_metrics`].
    CountGroups(Vec<OrderedKey>),
    /// Goes into each of these groups. An ask follows for each sub-aggregation of each.
    EnterGroups(Vec<OrderedKey>),
    /// The same for every bucket that the request spells out, with a [`AggregationReply::Count`] before each.
    FixedBuckets,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum AggregationReply {
    Count(u64),
    Metric(Box<MetricState>),
    TopGroups(Box<TopGroups>),
    Page(GroupPage),
    Numbers(DistinctNumbersPage),
    /// In place of a top or a count of distinct values: the groups must be read in pages.
    TooManyGroups,
}

/// The rows that have one key. It becomes a bucket if it is chosen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupResult {
    pub ordered_key: OrderedKey,
    pub count: u64,
    /// Its aggregation's [`inline_metrics`]. There are none if it has no rows.
    pub metrics: Vec<MetricState>,
}

/// Groups in columns. Most of those in a top are only compared and dropped, and like this they cost
/// no allocation to make, to decode or to free.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupColumns {
    /// All the labels, end to end.
    pub ordered_keys: OrderedKey,
    pub key_lengths: Vec<u32>,
    pub counts: Vec<u64>,
    /// The same number for each group: the first of the [`inline_metrics`], and usually all.
    pub metrics: Vec<MetricState>,
}

/// A share's largest groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TopGroups {
    pub groups: GroupColumns,
    /// The first, in the order that was asked for, of those left out.
    pub best_omitted: Option<GroupResult>,
    /// The sum of the counts of all its groups.
    pub total: u64,
}

/// A run of a share's groups, in the order of their labels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GroupPage {
    pub groups: Vec<GroupResult>,
    pub has_more: bool,
    /// For a `terms`, the sum of the counts of all its groups, on any page.
    pub total: u64,
}

/// A run of a share's distinct numbers, ascending.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DistinctNumbersPage {
    pub numbers: Vec<i64>,
    pub has_more: bool,
}

/// The metrics directly below an aggregation that are sent with each of its groups, each after its
/// place among the sub-aggregations. They then need no round, and no pass, of their own.
pub(crate) fn inline_metrics(of: &Aggregation) -> impl Iterator<Item = (usize, &Metric)> {
    /// This bounds what a group can take.
    const MAX_INLINE_METRICS: usize = 6;
    let metrics = of.subs.iter().enumerate().filter_map(|(place, sub)| {
        let AggregationKind::Metric(metric) = &sub.kind else { return None };
        (metric.kind != MetricKind::Cardinality).then_some((place, metric))
    });
    metrics.take(MAX_INLINE_METRICS)
}

/// The first key of the order of a `terms`, if a share can rank its groups by that.
#[derive(Clone, Copy)]
pub(crate) struct BucketOrderKey {
    /// A place among the [`inline_metrics`], and which of its figures. `None` is the count.
    pub metric: Option<(usize, MetricKind)>,
    pub descending: bool,
    /// Whether only labels break its ties.
    pub is_only_key: bool,
}

pub(crate) fn ranking_key(of: &Aggregation) -> Option<BucketOrderKey> {
    let AggregationKind::Terms(terms) = &of.kind else { return None };
    let first = terms.order.first().filter(|_| terms.min_doc_count > 0)?;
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
        is_only_key: terms.order.len() == 2,
    })
}

/// Sorts groups by label, and adds up those that have the same. Runs that are in order are merged.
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
    /// What a label may take on average, and what all may take beyond that.
    const BYTES_PER_KEY: usize = 16;
    const SPARE_BYTES: usize = 256;
    group_limit.saturating_mul(BYTES_PER_KEY).saturating_add(SPARE_BYTES)
}

/// How many of the first groups are within a reply's allowance. One always is.
pub(crate) fn groups_that_fit(groups: &[GroupResult], group_limit: usize) -> usize {
    let mut room = max_key_bytes(group_limit);
    let fits = |group: &&GroupResult| {
        room = room.saturating_sub(group.ordered_key.bytes().len());
        room > 0
    };
    groups.iter().take(group_limit).take_while(fits).count().max(1)
}

/// Whether a `cardinality` of these values can be told in [`DistinctNumbersPage`]s.
pub(crate) fn are_plain_numbers(values: &ValuesSource, mapping: &Mapping) -> bool {
    let kind = mapping.field(values.field).kind;
    values.missing.is_none()
        && !matches!(kind, FieldType::Keyword { .. } | FieldType::ScaledFloat { .. })
}

impl RoundRequest {
    /// How many questions about aggregations it has.
    pub fn aggregation_request_count(&self) -> usize {
        self.requests.list.len()
    }
}

impl RoundResponse {
    /// Whether the share that gave this is sure to be asked again, for its hits.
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

    /// Each group's label and count, as far as the columns agree.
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

    /// Adds a group that has no rows, and so many metrics.
    pub fn push_empty(&mut self, ordered_key: &OrderedKey, metrics: usize) {
        self.ordered_keys.append(ordered_key);
        self.key_lengths.push(ordered_key.bytes().len() as u32);
        self.counts.push(0);
        self.metrics.resize_with(self.metrics.len() + metrics, MetricState::default);
    }

    /// Whether it is within a reply's allowance.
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

/// The error for a round or a partial that cannot belong to the request.
pub(crate) fn malformed() -> Error {
    ErrorKind::Unavailable.because(
        "a node sent a message that does not fit the search; check that all run the same version",
    )
}
