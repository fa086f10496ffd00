//! A leaf's side of the aggregations: a vectorised `GROUP BY` for any tree of buckets and metrics.
//!
//! The requests of a round become a tree of [collectors](collector::AggregationCollector). One
//! collector serves all the parent buckets in which an aggregation gets the same kind of request.
//! The matches then flow down the tree in [blocks](row_block::RowBlock), in one pass. Each row of a
//! block is a doc and the ordinal of its bucket:
//!
//! ```text
//!   docs     3  8  9 14         terms on tags,        docs     3  3  9          sum of price
//!   buckets  0  0  0  0   ──►   "red" and "old"  ──►  buckets  0  1  1   ──►    sums[bucket] += price
//! ```
//!
//! | collector | computes | finds a row's bucket |
//! |---|---|---|
//! | [`top_groups`] | the largest groups; the number of groups | by [`group_by`], adding groups as they appear |
//! | [`group_pages`] | groups in the order of their keys | the same |
//! | [`selected_groups`] | the contents of the groups that the root has selected | by [`group_by`], among those groups only |
//! | [`range_buckets`], [`filter_buckets`] | buckets that the request lists | by comparing; by running the query |
//! | [`metric`] | counts, sums, minimums and maximums | it is the parent bucket |
//! | [`nested`] | the children of the rows, or the rows of the children | the same |
//! | [`bucket_hits`] | the best rows | the same |
//! | [`number_prefixes`] | counts by leading bits, for `percentiles` | the same |
//!
//! Buckets are collected breadth-first, like Elasticsearch's `collect_mode: breadth_first`. A
//! sub-aggregation is collected only for the groups that an earlier round selected, so memory never
//! grows with the product of the numbers of groups. Metrics directly below a group are the
//! exception: they are sent with the group, unless there are very many groups.
//!
//! No table is sized by a column's minimum and maximum, because those include invisible rows. Zone
//! maps and the dictionary's counts include invisible rows too, but they are used only to skip
//! work. At worst, an invisible row causes rows to be read that could have been skipped.
//!
//! Every collector can save its state, and can subtract rows from it. One
//! [cache](crate::cache::AggregationCache) therefore serves every aggregation (see [`execute`]), except
//! one that groups by several arrays (see [`collector::is_correctable`]).
//!
//! `CONTRIBUTING.md` lists the steps for adding an aggregation.

mod bucket_hits;
mod collapsed_groups;
mod collection_pass;
mod collector;
mod column_readers;
mod date_rounding;
mod dense_counts;
mod execute;
mod filter_buckets;
mod group_accumulator;
mod group_by;
mod group_filter;
mod group_pages;
mod group_table;
mod key_source;
mod metric;
mod min_max;
mod nested;
mod number_prefixes;
mod page_key_range;
mod part_scan;
mod partitioned_counts;
mod pending;
mod range_buckets;
mod range_buckets_of_lists;
mod row_block;
mod saved_state;
mod selected_groups;
mod summaries;
mod term_ordinal_table;
mod top_groups;
mod visible_keywords;

pub(crate) use execute::MatchAggregator;
pub(crate) use part_scan::AggregationContext;
