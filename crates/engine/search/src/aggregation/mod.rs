//! One share's side of the aggregations: a vectorised `GROUP BY` for any tree of buckets and metrics.
//!
//! A round's asks are turned into a tree of [collectors](collector::AggregationCollector), with one collector for
//! all the buckets in which an aggregation is asked the same kind of question. The matches then flow
//! down the tree in [blocks](row_block::RowBlock), in one pass. Each row of a block is a doc and the
//! ordinal of the bucket that it is in:
//!
//! ```text
//!   docs     3  8  9 14         terms on tags,        docs     3  3  9          sum of price
//!   buckets  0  0  0  0   ──►   "red" and "old"  ──►  buckets  0  1  1   ──►    sums[bucket] += price
//! ```
//!
//! | collector | for | finds a row's bucket |
//! |---|---|---|
//! | [`top_groups`] | the largest groups; the number of groups | by [`group_by`], adding groups as they turn up |
//! | [`group_pages`] | groups in the order of their keys | the same |
//! | [`selected_groups`] | what is inside the groups that the gatherer has chosen | by [`group_by`], among those groups only |
//! | [`range_buckets`], [`filter_buckets`] | buckets that the request spells out | by comparing; by the query |
//! | [`metric`] | counts, sums and extremes | it is the parent's |
//!
//! Buckets are nested breadth-first: a sub-aggregation is collected only for the groups that were
//! chosen in an earlier round, so memory never follows the product of the numbers of groups. Metrics
//! directly below a group are the exception. They are sent with the group, unless the groups are very many.
//!
//! No table is laid out by a column's bounds, which include rows that nobody can see. Zone maps and
//! the dictionary's counts include them too, but they only ever save work: at worst, such a row
//! causes rows to be read that could have been skipped.
//!
//! All state can be saved, and rows can be taken out of it again. That is what lets one
//! [cache](crate::cache::AggregationCache) serve every aggregation: see [`execute`].
//!
//! To add an aggregation, write its collector and name it in [`execute`]. One that only groups rows by
//! a new kind of key needs just a [`key_source`].

mod collection_pass;
mod collector;
mod column_readers;
mod date_rounding;
mod dense_counts;
mod execute;
mod filter_buckets;
mod group_accumulator;
mod group_by;
mod group_pages;
mod group_table;
mod key_source;
mod metric;
mod min_max;
mod page_window;
mod part_scan;
mod partitioned_counts;
mod range_buckets;
mod row_block;
mod saved_state;
mod selected_groups;
mod term_ordinal_table;
mod top_groups;
mod visible_keywords;

pub(crate) use execute::MatchAggregator;
pub(crate) use part_scan::AggregationContext;
