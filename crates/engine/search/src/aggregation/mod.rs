//! One share's side of the aggregations: a vectorised `GROUP BY` for any tree of buckets and metrics.
//!
//! A round's asks are turned into a tree of [collectors](collector::Collector), with one collector for
//! all the buckets in which an aggregation is asked the same kind of question. The matches then flow
//! down the tree in [blocks](block::Block), in one pass. Each row of a block is a doc and the
//! ordinal of the bucket that it is in:
//!
//! ```text
//!   docs     3  8  9 14         terms on tags,        docs     3  3  9          sum of price
//!   buckets  0  0  0  0   ──►   "red" and "old"  ──►  buckets  0  1  1   ──►    sums[bucket] += price
//! ```
//!
//! | collector | for | finds a row's bucket |
//! |---|---|---|
//! | [`top`] | the largest groups; the number of groups | by [`group_by`], adding groups as they turn up |
//! | [`page`] | groups in the order of their keys | the same |
//! | [`within`] | what is inside the groups that the gatherer has chosen | by [`group_by`], among those groups only |
//! | [`range`], [`filter`] | buckets that the request spells out | by comparing; by the query |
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
//! [cache](crate::cache::CountCache) serve every aggregation: see [`execute`].
//!
//! To add an aggregation, write its collector and name it in [`execute`]. One that only groups rows by
//! a new kind of key needs just a [`source`].

mod block;
mod collector;
mod columns;
mod dates;
mod dense;
mod execute;
mod extremes;
mod filter;
mod group_by;
mod groups;
mod metric;
mod page;
mod partitions;
mod pass;
mod range;
mod scan;
mod source;
mod state;
mod table;
mod terms;
mod top;
mod values;
mod window;
mod within;

pub(crate) use execute::Matches;
pub(crate) use scan::Context;
