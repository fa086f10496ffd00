//! Pipeline aggregations, which work on their parent's finished buckets and read no rows.

use snapdex_schema::FieldType;

use super::OrderBy;

/// One step that is applied to the buckets of an aggregation.
#[derive(Clone, Debug)]
pub enum Pipeline {
    /// Gives each bucket one more member.
    CumulativeSum(CumulativeSum),
    /// Orders the buckets, and keeps a page of them.
    BucketSort(BucketSort),
}

/// The sum of a figure over a bucket and all those before it. Gaps add nothing.
#[derive(Clone, Debug)]
pub struct CumulativeSum {
    /// Its member's name, with the prefix that `typed_keys` asks for.
    pub name: String,
    /// An object that the response repeats as `meta`.
    pub meta: Option<serde_json::Value>,
    /// The figure, which is not the key.
    pub of: OrderBy,
    /// The figure's type, and so the sum's.
    pub kind: FieldType,
}

/// An order of buckets, and a page of it. Buckets that tie keep their order.
#[derive(Clone, Debug)]
pub struct BucketSort {
    /// Each key, and whether the largest comes first. There may be none.
    pub keys: Vec<(BucketSortBy, bool)>,
    /// Whether a gap counts as 0. If not it sorts last, and a bucket with only gaps is dropped.
    pub inserts_zeros: bool,
    /// How many buckets to skip.
    pub from: usize,
    /// How many to keep.
    pub size: usize,
}

/// What a [`BucketSort`] compares.
#[derive(Clone, Debug)]
pub enum BucketSortBy {
    /// A figure of the bucket. It is a *gap* if it is `null` or not finite, or if it is a
    /// sub-aggregation's and the bucket has no rows.
    Figure(OrderBy),
    /// An earlier cumulative sum, by its place among those.
    Sum(usize),
}
